"""Counts the checks of each promise, and keeps examples of those that fail."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Verdicts:
    checks: Counter[str] = field(default_factory=Counter)
    failures: Counter[tuple[str, str]] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    figures: dict[str, object] = field(default_factory=dict)

    def expect(
        self, promise: str, holds: bool, problem: str, *evidence: object
    ) -> None:
        self.checks[promise] += 1
        if not holds:
            self.failures[promise, problem] += 1
            if self.failures[promise, problem] <= 3:
                self.examples.append(
                    f"{promise}: {problem}: {' '.join(map(str, evidence))[:1000]}"
                )

    def expect_none(self, promise: str, checked: int, problems: list[str]) -> None:
        self.checks[promise] += checked
        for problem in problems:
            self.expect(promise, False, "seen", problem)
