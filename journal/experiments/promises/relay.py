"""Passes peers' connections on to one node, and holds their bytes back while a link is cut."""

import mmap
import os
import socket
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

SLOTS = 20
# The shared file has a byte for each link, and from this offset each slot's process ID.
PIDS_AT = 2048


def open_links(path: Path) -> mmap.mmap:
    with path.open("r+b") as file:
        return mmap.mmap(file.fileno(), 4096)


def caller_of(links: mmap.mmap, source_port: int, target_port: int) -> int | None:
    """The slot of the node that owns a loopback connection, by the socket's inode."""
    local = socket.inet_aton("127.0.0.1") + bytes(12)
    query = struct.pack("BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF)
    query += struct.pack("!HH", source_port, target_port) + local + local
    query += struct.pack("III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4) as diag:
        diag.send(struct.pack("IHHII", 16 + len(query), 20, 1, 0, 0) + query)
        reply = diag.recv(4096)
    if struct.unpack_from("H", reply, 4)[0] != 20:
        return None
    wanted = f"socket:[{struct.unpack_from('I', reply, 84)[0]}]"
    for slot, pid in enumerate(struct.unpack_from(f"{SLOTS}I", links, PIDS_AT)):
        with suppress(OSError):
            for name in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{name}") == wanted:
                        return slot
    return None


def pipe(
    links: mmap.mmap, source: socket.socket, target: socket.socket, link: int
) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError):
        while data := source.recv(65536):
            while links[link]:
                time.sleep(0.05)
            target.sendall(data)
    while links[link]:
        time.sleep(0.05)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve(
    links: mmap.mmap, near: socket.socket, source_port: int, port: int, slot: int
) -> None:
    with (
        near,
        suppress(OSError),
        socket.create_connection(("127.0.0.1", port + 20 + slot)) as far,
    ):
        caller = caller_of(links, source_port, port + 40 + slot)
        if caller is not None:
            back = threading.Thread(
                target=pipe, args=(links, far, near, slot * SLOTS + caller)
            )
            back.start()
            pipe(links, near, far, caller * SLOTS + slot)
            back.join()


def main() -> None:
    links, port, slot = (
        open_links(Path(sys.argv[1])),
        int(sys.argv[2]),
        int(sys.argv[3]),
    )
    server, parent = socket.create_server(("127.0.0.1", port + 40 + slot)), os.getppid()
    server.settimeout(1)
    while os.getppid() == parent:
        with suppress(TimeoutError):
            near, (_, source) = server.accept()
            threading.Thread(
                target=serve, args=(links, near, source, port, slot), daemon=True
            ).start()


if __name__ == "__main__":
    main()
