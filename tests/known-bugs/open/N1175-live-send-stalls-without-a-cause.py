#!/usr/bin/env python3
"""While its input is open, `convoy send` neither gives up nor says why nothing is stored.

One row a second is piped into `send - --give-up-s 5`. The node restarts with certificates of a new authority, and 25 s pass.
With --control it keeps its certificates.
"""

from clients_kit import *

cluster = Cluster(1, keys=True)
shutil.copy(os.environ["CONVOY_CA"], DIR + "/old-ca.pem")
sender = spawn("send", CONVOY, "send", "-", "--give-up-s", 5, "--url", cluster.urls, "--ca", "old-ca.pem", stdin=subprocess.PIPE)


def feed(seconds):
    for _ in range(seconds):
        try:
            os.write(sender.stdin.fileno(), b'{"vehicle":"truck-1","time":%.3f,"lat":52,"lon":13}\n' % time.time())
        except BrokenPipeError:
            return
        time.sleep(1)


feed(3)
cluster.nodes[0].terminate()
cluster.nodes[0].wait()
if not CONTROL:
    os.rename(DIR + "/keys", DIR + "/old-keys")
    subprocess.run([CONVOY, "keys", "127.0.0.1"], cwd=DIR, check=True, capture_output=True)
    shutil.copy(DIR + "/old-keys/hosts/127.0.0.1/tokens.toml", DIR + "/keys/hosts/127.0.0.1/")
    cluster.tls = ssl.create_default_context(cafile=DIR + "/keys/ca.pem")
cluster.start(0)
cluster.wait()
feed(25)
stored = len(cluster.rows())
need(stored, "nothing was stored before the restart")
is_running, is_told = sender.poll() is None, "certificate" in said("send")
verdict(
    stored < 10 and is_running and not is_told,
    f"{stored} of 28 rows are stored, and the last line of `send` is {said('send').splitlines()[-1]!r}",
)
