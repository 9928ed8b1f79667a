#!/usr/bin/env python3
"""The MQTT bridge, against Mosquitto and stand-in nodes.

1. More messages wait for a retry than the broker sends ahead. A later fix must still be saved (F71).
2. Two bridges with the default client ID feed different clusters. The first must get every
   message, even of the first seconds, and the second must fail (K21).
"""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT = int(os.environ.get("PORT", "26000"))
BROKER = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin")
if not BROKER:
    print("mosquitto is not installed")
    sys.exit(2)
FOLDER = tempfile.TemporaryDirectory()
os.environ["XDG_STATE_HOME"] = FOLDER.name


def spawn(*words):
    child = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(child.kill)
    return child


def bridge(port, *flags):
    """A bridge to a node that takes every vehicle but `stuck`. Gives the saved bodies, and it."""
    saved = []

    class Node(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            count = 0 if b"stuck" in body else body.count(b"truck")
            saved.extend([body] if count else [])
            self.send_response(200 if count else 503)
            self.end_headers()
            self.wfile.write(json.dumps({"saved": count, "refused": []}).encode())

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", port), Node)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    broker, url = f"mqtt://127.0.0.1:{PORT}", f"http://127.0.0.1:{port}"
    words = [os.environ["CONVOY"], "bridge", "--broker", broker, "--url", url, *flags]
    return saved, spawn(*words)


def publish(topic, vehicle, count=1):
    fix = {"vehicle": vehicle, "time": int(time.time()), "lat": 52, "lon": 13}
    words = ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(PORT), "-q", "1"]
    lines = (json.dumps(fix) + "\n") * count
    subprocess.run([*words, "-t", topic, "-l"], input=lines, text=True, check=True)


with open(f"{FOLDER.name}/conf", "w") as conf:
    conf.write(f"listener {PORT} 127.0.0.1\nallow_anonymous true\n")
    conf.write("max_queued_messages 1000000\n")
spawn(BROKER, "-c", conf.name)
time.sleep(2)

alone, _ = bridge(PORT + 1, "--topic", "a", "--client-id", "alone")
held, holder = bridge(PORT + 2, "--topic", "b")
time.sleep(2)
_, newcomer = bridge(PORT + 3, "--topic", "b")
vehicles = [f"truck{number:03}" for number in range(100)]
for vehicle in vehicles:
    publish("b", vehicle)
publish("a", "stuck", 17_000)
time.sleep(3)
publish("a", "truck")
time.sleep(12)
served = sum(vehicle.encode() in b"".join(held) for vehicle in vehicles)
exits = (holder.poll(), newcomer.poll())
print(f"past a full window: {len(alone)} of 1; the holder: {served} of 100; {exits=}")
sys.exit(int(not alone or served < 100 or exits != (None, 1)))
