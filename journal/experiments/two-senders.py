"""Floods a cluster with one token, and counts what a modest sender with another gets saved.

Usage: two-senders.py KEYS PORT...   (the folder of `convoy keys`, and ports on localhost)
"""

import asyncio
import ssl
import sys
import time
from collections import Counter
from pathlib import Path

KEYS, PORTS = Path(sys.argv[1]), [int(port) for port in sys.argv[2:]]
TLS = ssl.create_default_context(cafile=KEYS / "ca.pem")
WARM_UP_S, MEASURED_S = 10, 30
Answers = Counter[tuple[str, str]]


async def send(
    token: str, number: int, rows: int, pause_s: float, answers: Answers
) -> None:
    secret = (KEYS / "tokens" / token).read_text().strip()
    lines = (
        f"{token}-{number}-{row},NOW,{number / 10},{row / 100}\n" for row in range(rows)
    )
    template = ("vehicle,time,lat,lon\n" + "".join(lines)).encode()
    port = PORTS[number % len(PORTS)]
    reader, writer = await asyncio.open_connection("localhost", port, ssl=TLS)
    began = time.time()
    while (sent := time.time()) < began + WARM_UP_S + MEASURED_S:
        body = template.replace(b"NOW", b"%d" % (sent * 1000))
        writer.write(
            f"POST /v1/positions HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {secret}\r\n"
            f"content-type: text/csv\r\ncontent-length: {len(body)}\r\n\r\n".encode()
            + body
        )
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        answer = await reader.readexactly(
            int(head.split("content-length:")[1].split()[0])
        )
        if sent > began + WARM_UP_S:
            answers[token, "200" if " 200 " in head[:13] else answer.decode()] += 1
        await asyncio.sleep(max(0.0, sent + pause_s - time.time()))
    writer.close()


async def main() -> None:
    answers: Answers = Counter()
    flood = [send("admin", number, 4000, 0.5, answers) for number in range(600)]
    modest = [send("ingest", number, 500, 3.0, answers) for number in range(30)]
    await asyncio.gather(*flood, *modest)
    for (token, answer), count in sorted(answers.items()):
        print(token, count, answer)


asyncio.run(main())
