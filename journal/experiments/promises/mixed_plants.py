"""Damages a finished run's export in one way at a time, and prints what the judge of rows then says.

python3 mixed_plants.py FOLDER SPEED [ERASED...]
"""

import sys
from pathlib import Path

from mixed_judge import judge_rows, shell
from verdicts import Verdicts

PLANTS = {
    "nothing": ("plain.csv", "cat"),
    "a row is lost": ("plain.csv", "sed 5000d"),
    "a row is doubled": ("plain.csv", "sed 5000p"),
    "a row moves": ("plain.csv", "awk -F, -v OFS=, 'NR == 5000 {$4 = $4 1} 1'"),
    "a speed changes": ("plain.csv", "awk -F, -v OFS=, 'NR == 5000 {$6 = 1} 1'"),
    "an alarm is lost": ("plain.csv", "sed '0,/tow$/s/tow$//'"),
    "received is a second later": (
        "plain.csv",
        """awk -F, -v OFS=, 'NR == 5000 {$5 = sprintf("%.3f", $5 + SPEED)} 1'""",
    ),
    "a late row is lost": ("late.csv", "sed 500d"),
    "a late row is doubled": ("late.csv", "sed 500p"),
}


def main() -> None:
    folder, speed, *erased = sys.argv[1:]
    for plant, (name, edit) in PLANTS.items():
        edit = edit.replace("SPEED", speed)
        shell(f"mv {name} whole.csv; {edit} < whole.csv > {name}", Path(folder))
        verdicts = Verdicts()
        judge_rows(Path(folder), set(erased), int(speed), [], verdicts)
        shell(f"mv whole.csv {name}", Path(folder))
        print(plant, dict(verdicts.failures), flush=True)


if __name__ == "__main__":
    main()
