"""What happens to each cluster. A story yields between its steps, and is ended when its time is up."""

import shutil
import signal
import time
from collections.abc import Callable, Iterator
from itertools import cycle

from check import check
from cluster import Shape, background, log
from readers import Readers
from rows import Row
from scene import Scene
from traffic import rival
from verdicts import Verdicts

Steps = Iterator[None]


def shuffled(scene: Scene, *kinds: str) -> Iterator[str]:
    return cycle(scene.dice.sample(kinds, len(kinds)))


def three(scene: Scene, _: Verdicts) -> Steps:
    """One of three machines fails at a time."""
    for what in shuffled(
        scene, "kill", "pause", "cut", "deaf", "mute", "empty", "roll back", "stop"
    ):
        scene.strike(what, [scene.target()])
        scene.rest(1, 4)
        yield


def zones(scene: Scene, _: Verdicts) -> Steps:
    """One of three zones fails at a time, while shards split and merge."""
    counts = cycle([26, 9, 17, 5])
    for step, what in enumerate(
        shuffled(scene, "kill", "pause", "cut", "deaf", "empty", "roll back")
    ):
        if step % 3 == 1:
            scene.reshard(next(counts))
        scene.rest(1, 4)
        zone = scene.target() % 3
        scene.strike(what, [it for it in scene.cluster.members if it % 3 == zone])
        yield


def moves(scene: Scene, _: Verdicts) -> Steps:
    """Shards split and merge, and nodes join, drain and change address, with a fault in each move."""
    cluster, counts = scene.cluster, cycle([19, 4, 14, 2, 9, 1])
    kinds = shuffled(scene, "kill", "pause", "readdress", "roll back", "empty")
    for new in range(3, 10):
        scene.reshard(next(counts))
        scene.rest(0, 3)
        scene.strike(next(kinds), [scene.target()])
        yield
        struck = scene.target()
        with scene.fault("join and kill", [new, struck]):
            cluster.members.append(new)
            cluster.start(new)
            scene.rest(1, 3)
            cluster.kill([struck])
            scene.rest(0, 3)
            cluster.start(struck)
        yield
        victim = scene.silence()
        scene.reshard(next(counts))
        if scene.left() > 70:
            scene.erase(*victim)
        scene.strike(next(kinds), [scene.target()])
        yield
        leaving = scene.target()
        cluster.admin("drain", cluster.address(leaving))
        scene.rest(0, 2)
        scene.strike(scene.dice.choice(["kill", "pause"]), [scene.target()])
        with scene.fault("remove", [leaving]):
            cluster.members.remove(leaving)
            cluster.kill([leaving], gently=True)
            time.sleep(5)
            cluster.admin("remove", cluster.address(leaving))
            shutil.rmtree(cluster.disk(leaving))
        yield
        scene.reshard(next(counts))
        scene.rest(1, 4)
        scene.strike("readdress", cluster.members, timed=False)
        yield


def five(scene: Scene, _: Verdicts) -> Steps:
    """With five copies, two machines fail at a time, or all lose power and one stays off."""
    cluster, counts = scene.cluster, cycle([7, 15])
    while True:
        cluster.admin("set", "copies=5")
        scene.strike("kill", [scene.target()])
        for what in scene.dice.sample(
            ["kill", "pause", "cut", "empty", "roll back", "readdress"], 6
        ):
            yield
            scene.rest(1, 3)
            first = scene.target()
            scene.strike(
                what,
                [
                    first,
                    scene.dice.choice([it for it in cluster.members if it != first]),
                ],
            )
        yield
        off = scene.target()
        with scene.fault("power loss", [off], timed=False):
            cluster.kill(cluster.members)
            for node in cluster.healthy():
                cluster.start(node)
            scene.await_alerts()
            shutil.rmtree(cluster.disk(off))
            cluster.start(off)
        yield
        scene.reshard(next(counts))
        cluster.admin("set", "copies=3")
        scene.strike("kill", [scene.target()])
        yield


def restore(scene: Scene, verdicts: Verdicts) -> Steps:
    """A fast clock, so that history is merged. A backup amid moves, an erasure after it, and a restore."""
    cluster, counts = scene.cluster, cycle([5, 16, 3, 11])
    kinds = shuffled(scene, "kill", "empty", "roll back", "pause")
    scene.erase(*scene.silence())
    while scene.left() > 115:
        scene.reshard(next(counts))
        scene.strike(next(kinds), [scene.target()])
        scene.rest(3, 8)
        scene.strike(
            "kill",
            scene.dice.sample(cluster.members, scene.dice.choice([2, 3])),
            timed=False,
        )
        scene.rest(3, 8)
    victim = scene.silence()
    time.sleep(4)
    scene.reshard(next(counts))
    scene.rest(0, 2)
    backed_up = time.time()
    cluster.admin("backup", "nightly")
    scene.reshard(next(counts))
    scene.strike("kill", [scene.target()])
    scene.erase(*victim)
    time.sleep(400 / cluster.shape.speed)
    check(scene, verdicts)
    scene.faults.clear()
    with scene.fault("restore", cluster.members, timed=False):
        cluster.kill(cluster.members)
        for node in cluster.members:
            shutil.rmtree(cluster.disk(node) / "data")
            shutil.copytree(
                cluster.disk(node) / "backups/nightly/data", cluster.disk(node) / "data"
            )
        for node in cluster.members:
            cluster.start(node)
    # What was answered since the backup began may or may not be in it.
    scene.senders.tries = [
        it if it.answered < backed_up else it._replace(fates=["unknown"] * len(it.rows))
        for it in scene.senders.tries
    ]
    scene.readers, scene.began, scene.restored = (
        Readers(cluster, scene.watched),
        time.time(),
        True,
    )
    scene.senders.start()
    scene.reshard(next(counts))
    scene.rest(8, 10)
    for what in kinds:
        scene.strike(what, [scene.target()])
        yield


def flood(scene: Scene, verdicts: Verdicts) -> Steps:
    """One token brings more vehicles than fit in `memory`, beside the usual load, and a node is killed."""
    cluster, senders = scene.cluster, scene.senders

    def pour(lane: int) -> None:
        for batch in cycle(range(lane, 40, 2)):
            if scene.left() < 0:
                return
            now = cluster.now()
            rows = [
                Row(f"flood-{batch}-{k}", now, 10**8 + batch * 10**6, k * 10**5)
                for k in range(8000)
            ]
            senders.post(rows, senders.pick(), 10, "flood")
            time.sleep(1.3)

    senders.threads += [background(pour, lane) for lane in range(2)]
    time.sleep(max(0, scene.left() - 15))
    # The manual lets tokens share refusals for two minutes after a failover, so this is judged before it.
    refused = sum(it.fates.count("retry") for it in senders.tries if it.way == "flood")
    verdicts.expect("TokenShare", refused > 0, "the flood was never refused")
    for done in [it for it in senders.tries if it.way == "probe"]:
        verdicts.expect(
            "TokenShare",
            set(done.fates) == {"saved"},
            "the light token was refused",
            done.node,
            done.sent,
            set(done.fates),
        )
    scene.strike("kill", [cluster.coordinator()])
    time.sleep(max(0, scene.left()))
    yield


def storm(scene: Scene, _: Verdicts) -> Steps:
    """Any nodes are killed, paused and cut off at once, just after the closes at which ranges move."""
    cluster, dice, image = scene.cluster, scene.dice, scene.cluster.folder / "image"
    while True:
        old = scene.target()
        with scene.fault("storm", cluster.members, timed=False):
            victim = scene.silence()
            cluster.signal([old], signal.SIGSTOP)
            time.sleep(0.3)
            shutil.copytree(cluster.disk(old), image)
            cluster.signal([old], signal.SIGCONT)
            if scene.left() > 60:
                scene.erase(*victim)
            scene.reshard(dice.choice([1, 3, 6, 10, 15, 25]))
            for _step in range(dice.randint(4, 9)):
                close = (cluster.now() + 5000) // 10_000 * 10_000 + 5000
                time.sleep(
                    max(0, cluster.real(close) - time.time()) + dice.uniform(0, 0.4)
                )
                what = dice.choice(["kill", "kill", "pause", "cut", "nothing"])
                nodes = dice.sample(cluster.members, dice.choice([1, 1, 1, 2, 2, 4]))
                log(what, nodes)
                if what == "kill":
                    cluster.kill(nodes)
                    for node in nodes:
                        cluster.start(node)
                elif what == "pause":
                    cluster.signal(cluster.members, signal.SIGCONT)
                    cluster.signal(nodes[:1], signal.SIGSTOP)
                elif what == "cut":
                    cluster.cut(nodes[:1], True, dice.random() < 0.5)
                else:
                    cluster.mend()
            cluster.kill([old])
            shutil.rmtree(cluster.disk(old))
            image.rename(cluster.disk(old))
            cluster.start(old)
            scene.rest(0, 3)
            cluster.mend()
        scene.rest(1, 4)
        yield


def outage(scene: Scene, _: Verdicts) -> Steps:
    """A machine stays away until its copies are made again elsewhere, and misses a move and an erasure."""
    cluster = scene.cluster
    for what in shuffled(scene, "kill", "pause", "cut"):
        away = scene.target()
        with scene.fault(f"long {what}", [away]):
            if what == "kill":
                cluster.kill([away])
            elif what == "pause":
                cluster.signal([away], signal.SIGSTOP)
            else:
                cluster.cut([away], True, True)
            scene.reshard(scene.dice.randint(2, 16))
            scene.erase(*scene.silence())
            scene.rest(54, 68)
            cluster.mend()
            if what == "kill":
                cluster.start(away)
        scene.strike("empty", [scene.target()])
        yield
        if scene.left() < 65:
            return


def large(scene: Scene, _: Verdicts) -> Steps:
    """More vehicles than one handover takes. Their repeats and rivals follow them to other shards."""
    cluster, senders, ends = scene.cluster, scene.senders, time.time() + 75

    def pour() -> None:
        sent: list[list[Row]] = []
        while time.time() < ends:
            now, batch = cluster.now(), len(sent) % 40
            rows = [
                Row(f"many-{batch}-{k}", now, 10**8 + batch * 10**6, k * 10**5)
                for k in range(8000)
            ]
            sent.append(rows)
            old = scene.dice.sample(scene.dice.choice(sent[-80:]), 2000)
            rivals = [rival(scene.dice, it) for it in old[1000:]]
            senders.again(senders.post(rows + old[:1000] + rivals, senders.pick(), 1))
            time.sleep(0.35)

    scene.reshard(1)
    senders.threads.append(background(pour))
    time.sleep(22)
    for count, what in ((3, "kill"), (1, "roll back"), (2, "empty")):
        scene.reshard(count)
        scene.rest(3, 5)
        scene.strike(what, [cluster.coordinator()])
        scene.rest(4, 5)
    time.sleep(max(0, ends - time.time()))
    yield


def control(scene: Scene, _: Verdicts) -> Steps:
    """Goes beyond the fault model, to show that the checker notices: this story must fail."""
    cluster = scene.cluster
    scene.rest(15, 15)
    with scene.fault("pause two, and own up to one", [0]):
        cluster.signal([0, 1], signal.SIGSTOP)
        time.sleep(18)
        cluster.mend()
    cluster.signal(cluster.members, signal.SIGSTOP)
    time.sleep(0.3)
    for node in cluster.members:
        shutil.copytree(cluster.disk(node), cluster.folder / f"image{node}")
    cluster.mend()
    scene.erase(*scene.silence())
    scene.rest(15, 15)
    with scene.fault("roll back all", cluster.members, timed=False):
        cluster.kill(cluster.members)
        for node in cluster.members:
            shutil.rmtree(cluster.disk(node))
            (cluster.folder / f"image{node}").rename(cluster.disk(node))
            cluster.start(node)
    scene.rest(15, 15)
    yield


STORIES: dict[str, tuple[Callable[[Scene, Verdicts], Steps], Shape]] = {
    "three": (
        three,
        Shape(
            nodes=3, speed=1, vehicles=1500, relays=True, flags=("--duration-ms=60000",)
        ),
    ),
    "zones": (zones, Shape(nodes=6, speed=3, vehicles=600, zones=3, relays=True)),
    "outage": (outage, Shape(nodes=4, speed=4, vehicles=400, relays=True)),
    "five": (five, Shape(nodes=5, speed=3, vehicles=600, relays=True)),
    "restore": (restore, Shape(nodes=3, speed=12, vehicles=300)),
    "storm": (storm, Shape(nodes=4, speed=6, vehicles=400, relays=True)),
    "moves": (moves, Shape(nodes=3, speed=5, vehicles=600)),
    "control": (
        control,
        Shape(nodes=3, speed=6, vehicles=300, flags=("--duration-ms=60000",)),
    ),
    "flood": (
        flood,
        Shape(
            nodes=3,
            speed=3,
            vehicles=300,
            keys=True,
            memory_mib=256,
            flags=("--duration-ms=40000", "--route-memory-mib=16"),
        ),
    ),
    "large": (
        large,
        Shape(nodes=3, speed=3, vehicles=300, flags=("--duration-ms=40000",)),
    ),
}
DEFAULT = [it for it in STORIES if it not in ("control", "large")]
