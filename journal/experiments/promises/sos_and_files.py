"""Times SOS on a healthy cluster under `sim`, and sets each slow one beside the making of archive files.

python3 sos_and_files.py BINARY PORT FOLDER VEHICLES SHARDS SECONDS
"""

import itertools
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Shape, log
from mixed import Run, Story


def main() -> None:
    binary, port, folder, vehicles, shards, seconds = sys.argv[1:]
    Path(folder).mkdir(parents=True)
    shape = Shape(3, 1, 200, memory_mib=1536, flags=(f"--shards={shards}",))
    cluster = Cluster(binary, int(port), Path(folder), shape)
    run = Run(cluster, Story(shape, 0, []), 0)
    answered: dict[str, float] = {}

    def press(number: int) -> None:
        row = {
            "vehicle": f"sos-{number}",
            "time": cluster.now(),
            "lat": 48,
            "lon": 9,
            "alarm": "sos",
        }
        answer = cluster.ask(
            number % 3,
            "/v1/positions",
            "POST",
            json.dumps([row]).encode(),
            {"Content-Type": "application/json"},
        )
        if answer.status == 200 and json.loads(answer.body)["saved"]:
            answered[f"sos-{number}"] = time.time()

    try:
        cluster.found()
        run.listen()
        words = [
            "sim",
            "--preset=peak",
            "--seed=70110",
            f"--vehicles={vehicles}",
            f"--duration-s={seconds}",
        ]
        sim = subprocess.Popen(
            [binary, *words, f"--url=http://127.0.0.1:{port}"],
            stderr=subprocess.DEVNULL,
        )
        with ThreadPoolExecutor(16) as pool:
            for number in itertools.takewhile(
                lambda _: sim.poll() is None, itertools.count()
            ):
                pool.submit(press, number)
                time.sleep(0.1)
        time.sleep(10)
        files = [
            (it.stat().st_mtime, it)
            for it in Path(folder).glob("n?/data/group-*/fixes-*")
        ]
    finally:
        cluster.close()
    paged = {
        it["data"]["vehicle"]: at
        for at, _, it in reversed(run.hooks)
        if "vehicle" in it["data"]
    }
    delays = sorted((paged[name] - at, paged[name]) for name, at in answered.items())
    log(
        len(delays),
        "presses; median",
        round(delays[len(delays) // 2][0], 2),
        "over 2 s:",
        sum(it[0] > 2 for it in delays),
    )
    for delay, at in delays[:-26:-1]:
        gap = min((at - written for written, _ in files), key=abs)
        print(
            f"{delay:.2f} s, paged at {at % 1000:.2f}, {gap:+.2f} s from the nearest of {len(files)} files"
        )


if __name__ == "__main__":
    main()
