"""Checks the record of rows and answers against the exports."""

import bisect
import random
from collections import Counter, defaultdict
from typing import NamedTuple

from cluster import close_ms
from rows import Row, Stored, parse
from scene import Scene
from senders import UNSETTLED, Try
from traffic import DAY_MS
from verdicts import Verdicts

MAY_SAVE = {"saved", "retry", "unknown"}
LATE = {"kept", "closed", "too_old", "erased"}


class Told(NamedTuple):
    fate: str
    by: Try

    def __repr__(self) -> str:
        return f"{self.fate} ({self.by.way}, node {self.by.node}, {self.by.sent:.3f}+{self.by.answered - self.by.sent:.3f})"


class RowCheck:
    def __init__(self, scene: Scene, verdicts: Verdicts) -> None:
        self.scene, self.cluster, self.verdicts = scene, scene.cluster, verdicts
        self.told: dict[Row, list[Told]] = defaultdict(list)
        for done in scene.senders.tries:
            shared = {fate: Told(fate, done) for fate in set(done.fates)}
            verdicts.counts.update(done.fates)
            verdicts.counts[f"rows by {done.way}"] += len(done.rows)
            for row, fate in zip(done.rows, done.fates, strict=True):
                self.told[row].append(shared[fate])
        self.stored = self.export("/v1/export", "Durable")
        self.with_late = Counter(
            row for row, _ in self.export("/v1/export?late=true", "LateIsKept")
        )
        self.grace = 0.0
        self.plain = {row[:2]: row for row, _ in self.stored}

    def export(self, path: str, promise: str) -> list[Stored]:
        one, other = (
            self.cluster.insist(path, it)
            for it in random.sample(self.cluster.healthy(), 2)
        )
        (self.cluster.folder / f"export-{promise}.csv").write_bytes(one)
        self.verdicts.expect(
            promise,
            sorted(one.splitlines()) == sorted(other.splitlines()),
            "two nodes' exports differ",
        )
        return parse(one)

    def standing(self, row: Row) -> list[Told]:
        """A row's tries, without those that an erasure has undone."""
        erasure = self.scene.erasures.get(row.vehicle)
        told = self.told.get(row, [])
        return [it for it in told if it.by.sent > erasure.answered] if erasure else told

    def run(self) -> None:
        self.check_stored()
        for row, told in self.told.items():
            self.check_answers(row, told)
        self.verdicts.figures.setdefault(
            "saved though sent after the close by", self.grace
        )
        self.check_windows()
        self.check_glances()
        senders = self.scene.senders
        self.verdicts.expect_none("Answered", len(senders.tries), senders.ill_formed)
        self.verdicts.expect_none(
            "Retryable",
            sum("retry" in it.fates for it in senders.tries),
            senders.not_retryable,
        )

    def check_stored(self) -> None:
        expect = self.verdicts.expect
        doubles = Counter(row[:2] for row, _ in self.stored)
        for row, received in self.stored:
            told = self.standing(row)
            promise = "Erased" if row.vehicle in self.scene.erasures else "NothingElse"
            expect(
                promise,
                any(it.fate in MAY_SAVE for it in told),
                "exported, but refused, erased or never sent",
                row,
                self.told.get(row),
            )
            expect(
                "NothingElse", doubles[row[:2]] == 1, "two rows at one time", row, told
            )
            expect(
                "NothingElse",
                received < close_ms(row.time),
                "received after its close",
                row,
                received,
            )
            expect(
                "Durable",
                row in self.with_late,
                "missing from the export with late rows",
                row,
                told,
            )
        for row, count in self.with_late.items():
            told = self.standing(row)
            allowed = any(
                it.fate in MAY_SAVE or it.fate == "kept" or row.sos for it in told
            )
            promise = "Erased" if row.vehicle in self.scene.erasures else "NothingElse"
            expect(
                promise,
                allowed,
                "among the late rows, but refused, erased or never sent",
                row,
                self.told.get(row),
            )
            # An alarm that comes with a repeat is kept as a row of its own.
            expect(
                "LateIsKept",
                count == 1 or (row.sos and len(told) >= count),
                "exported twice",
                row,
                told,
            )

    def check_answers(self, row: Row, told: list[Told]) -> None:
        expect, at = self.verdicts.expect, self.cluster.at
        close, holder = close_ms(row.time), self.plain.get(row[:2])
        erasure = self.scene.erasures.get(row.vehicle)
        for fate, by in self.standing(row):
            if (
                fate == "saved"
                and erasure
                and any(row == it for it, _ in erasure.stored)
            ):
                expect(
                    "ErasedRepeat",
                    holder == row,
                    "sent again after its erasure and `saved`, but not exported",
                    row,
                    told,
                )
            elif fate == "saved":
                expect(
                    "Durable",
                    holder == row,
                    "saved, but not exported",
                    row,
                    holder,
                    told,
                )
            elif fate == "kept":
                expect(
                    "LateIsKept",
                    row in self.with_late,
                    "kept, but not exported",
                    row,
                    holder,
                    told,
                )
            elif fate == "conflict" and not erasure:
                expect(
                    "Repeats",
                    holder not in (None, row),
                    "a conflict with nothing",
                    row,
                    holder,
                    told,
                )
            if (
                holder
                and not erasure
                and fate not in UNSETTLED
                and close < at(by.sent)
                and at(by.answered) < close + 60_000
            ):
                wanted = ("saved",) if holder == row else ("conflict", "invalid")
                expect(
                    "Repeats",
                    fate in wanted,
                    "a repeat in the minute after the close is not recognised",
                    row,
                    holder,
                    told,
                )
        for fate, by in told:
            if fate in UNSETTLED:
                continue
            sent = at(by.sent)
            bad = (
                row.lat == row.lon == 0
                or abs(row.lat) > 850_000_000
                or row.time > sent + DAY_MS // 2
            )
            expect(
                "TrueStatus",
                bad == (fate == "invalid"),
                "wrongly valid or invalid",
                row,
                told,
            )
            if fate in LATE:
                expect(
                    "Late", at(by.answered) >= close, "late before its close", row, told
                )
                wanted = ("too_old",) if row.time < sent - 7 * DAY_MS else ("kept",)
                erased = (
                    erasure
                    and by.answered > erasure.ordered
                    and row.time <= at(erasure.answered) + 30_000
                )
                expect(
                    "Late",
                    fate in wanted or bool(erased and fate == "erased"),
                    "the wrong code",
                    row,
                    told,
                )
                if (
                    erasure
                    and by.sent > erasure.answered
                    and row.time < at(erasure.ordered)
                ):
                    expect(
                        "Erased",
                        fate != "kept",
                        "a late row from before the erasure is kept",
                        row,
                        told,
                    )
        if holder == row:
            # The cluster's clock is the latest instant that two machines are known to have reached, so it lags.
            after = round(min(it.by.sent for it in told) - self.cluster.real(close), 3)
            self.grace = max(self.grace, after)
            expect(
                "Late",
                after < 1,
                "first sent over a second after its close, and saved",
                after,
                row,
                told,
            )

    def check_windows(self) -> None:
        erased = self.scene.erasures
        final = sorted(
            (it for it in self.stored if it[0].vehicle not in erased),
            key=lambda it: it[1],
        )
        times = [received for _, received in final]
        for since, until, body in self.scene.readers.windows:
            then = Counter(it for it in parse(body) if it[0].vehicle not in erased)
            now = Counter(
                final[
                    bisect.bisect_left(times, since) : bisect.bisect_left(times, until)
                ]
            )
            missing, extra = list(now - then), list(then - now)
            self.verdicts.expect(
                "Export",
                not missing and not extra,
                "a past window has changed",
                since,
                until,
                len(missing),
                missing[:2],
                len(extra),
                extra[:2],
            )

    def check_glances(self) -> None:
        """An export has all that was acknowledged before it was asked for, and nothing erased by then."""
        rows: dict[str, list[Row]] = {it: [] for it in self.scene.watched}
        for row in self.told:
            if row.vehicle in rows:
                rows[row.vehicle].append(row)
        for vehicle, asked, answered, node, stored in self.scene.readers.glances:
            erasure, got = (
                self.scene.erasures.get(vehicle),
                Counter(row for row, _ in stored),
            )
            since = erasure.answered if erasure and answered > erasure.ordered else 0
            undone = {row for row, _ in erasure.stored} if erasure and since else set()
            missing = [
                (row, self.told[row])
                for row in rows[vehicle]
                if row not in got
                and row not in undone
                and any(
                    fate in ("saved", "kept")
                    and since < by.sent
                    and by.answered < asked
                    for fate, by in self.told[row]
                )
            ]
            self.verdicts.expect(
                "Export",
                not missing,
                "a vehicle's export lacks acknowledged rows",
                node,
                asked,
                len(missing),
                missing[:2],
            )
            wrong = [
                row
                for row, count in got.items()
                if row not in self.told or (count > 1 and not row.sos)
            ]
            self.verdicts.expect(
                "Export",
                not wrong,
                "a vehicle's export has doubled or altered rows",
                node,
                asked,
                wrong[:2],
            )
            if since and asked > since:
                back = [row for row in got if not self.standing(row)]
                self.verdicts.expect(
                    "Erased",
                    not back,
                    "erased rows are exported",
                    node,
                    asked,
                    len(back),
                    back[:2],
                )
