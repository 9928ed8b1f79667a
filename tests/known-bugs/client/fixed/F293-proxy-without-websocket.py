#!/usr/bin/env python3
"""Known F293: behind a proxy that passes no WebSocket, one paused node makes timely positions `late`.

Promise: `Timely` and `IngestTime` (docs/guarantees.md).
Steps: three nodes behind nginx in its default set-up. `convoy send` gets 500 rows a second from a pipe, each 5 to
15 s before its close. One node is paused for 25 s. With --control, nginx passes `Upgrade`.
Expected: every row is in the plain export. Got: about 6% are only kept as late.
"""

from load_kit import *

need(shutil.which("nginx"), "no nginx")
cluster = Cluster(12600, memory_mib=512, cores=1)
port, folder = cluster.port + 50, cluster.dir
upgrade = 'proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection "upgrade";' * CONTROL
temporary = "".join(f"{it}_temp_path {folder}/nginx;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
open(folder + "/nginx.conf", "w").write(f"""daemon off; master_process off; pid {folder}/nginx.pid; events {{}}
http {{ access_log off; {temporary} upstream nodes {{ {"".join(f"server 127.0.0.1:{cluster.port + i};" for i in range(3))} }}
server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; proxy_set_header Host localhost; {upgrade} }} }} }}""")
cluster.others.append(subprocess.Popen(["nginx", "-e", folder + "/nginx.log", "-c", folder + "/nginx.conf"]))
time.sleep(1)
send = subprocess.Popen(
    [BIN, "send", "-", "--url", f"http://127.0.0.1:{port}"], stdin=subprocess.PIPE, text=True, env=cluster.client_env
)
cluster.others.append(send)
send.stdin.write("vehicle,time,lat,lon\n")
for turn in range(200):
    if turn in (25, 150):
        (cluster.pause if turn == 25 else cluster.resume)(1)
    send.stdin.write("".join("v%d,%d,%.2f,9\n" % (k, cluster.now_ms() - 40_000, 40 + k / 100) for k in range(100)))
    send.stdin.flush()
    time.sleep(0.2)
send.stdin.close()
need(send.wait(60) == 0, "send failed")
late = 20_000 - cluster.cli("export")[1].count("\nv")
verdict(late > 0, f"{late} of 20000 rows that were sent 5 s or more before their close ended as late")
