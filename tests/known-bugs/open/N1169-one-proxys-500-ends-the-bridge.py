#!/usr/bin/env python3
"""One of three URLs answers 500, and the bridge exits although the other two are well. So does `convoy send`.

Each of three nodes has an nginx in front of it. One nginx loses its folder for request bodies, and then answers 500 to
bodies of over 16 KiB. Messages of 3,000 positions are published for 12 s, and a bridge that exits is started again.
With --control the folder stays.
"""

from clients_kit import *

nginx = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
need(nginx, "nginx is not installed")
cluster, broker = Cluster(3), Mosquitto()
for i in range(3):
    os.makedirs(f"{DIR}/proxy{i}/temp")
    folders = "".join(f"{it}_temp_path temp/{it}; " for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    write(
        f"proxy{i}/nginx.conf",
        f"daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}} http {{ access_log off; {folders}"
        f"server {{ listen 127.0.0.1:{PORT + 82 + i}; location / {{ proxy_pass http://127.0.0.1:{PORT + i}; }} }} }}",
    )
    spawn(f"proxy{i}", nginx, "-e", "stderr", "-p", f"{DIR}/proxy{i}/", "-c", "nginx.conf")
    need(until(10, lambda: listens(PORT + 82 + i)), "nginx has not started: " + said(f"proxy{i}")[-300:])
cluster.urls = ",".join(f"http://127.0.0.1:{PORT + 82 + i}" for i in range(3))
bridge, exits = broker.bridge("bridge", cluster, "--topic", "fleet/#"), 0
if not CONTROL:
    shutil.rmtree(f"{DIR}/proxy1/temp")


def fleet(name):
    now = int(time.time() * 1000)
    return [{"vehicle": f"{name}{it}", "time": now, "lat": 40 + it // 100 / 50, "lon": 5 + it % 100 / 50} for it in range(3000)]


for _ in range(12):
    broker.publish("fleet/all", [json.dumps(fleet("m"))])
    time.sleep(1)
    if bridge.poll() is not None:
        bridge, exits = broker.bridge("bridge", cluster, "--topic", "fleet/#"), exits + 1
sent = cluster.cli("send", write("rows.jsonl", "".join(json.dumps(row) + "\n" for name in "abcdefghij" for row in fleet(name))))
verdict(exits or sent.returncode, f"the bridge exited {exits} times in 12 s, and `send` exited with {sent.returncode}")
