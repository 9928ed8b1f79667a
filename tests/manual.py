"""The manual names only what the program has, and its links lead somewhere.

    tests/manual.py CONVOY URL

URL is that of a running node. `scripts/check-api` runs this.
"""

import json
import re
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

ROOT = Path(__file__).resolve().parent.parent
FLAG = r"(?<![\w-])--[a-z][a-z0-9-]*"
convoy, url = sys.argv[1:]


def help_texts(*command):
    """The help of a command and of all below it, by their words."""
    text = subprocess.check_output([convoy, *command, "--help"], text=True)
    texts = {command: text}
    listing = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (?!help)([a-z-]+)", listing, re.MULTILINE):
        texts |= help_texts(*command, name)
    return texts


HELP = help_texts()
with urlopen(f"{url}/v1/openapi.json") as answer:
    PATHS = json.load(answer)["paths"]


def flags_of(command):
    texts = (text for words, text in HELP.items() if words[:1] == (command,))
    return {flag for text in texts for flag in re.findall(FLAG, text)}


def unknown_commands(page):
    blocks = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
    code = blocks + re.findall(r"^    (.*)|`([^`\n]+)`", page, re.MULTILINE)
    for piece in code:
        lines = "".join(piece).replace("\\\n", " ")
        calls = r"(?:^|[|&;] |-- |bin/|release/)convoy ([a-z]+)\b([^|&;#\n]*)"
        for command, rest in re.findall(calls, lines, re.MULTILINE):
            if command != "help" and (command,) not in HELP:
                yield f"convoy {command}"
            for flag in set(re.findall(FLAG, rest)) - flags_of(command):
                yield f"convoy {command} {flag}"


def unknown_paths(page):
    known = [re.sub(r"\{\w+\}", "[^/]+", path) for path in PATHS]
    known += ["/v1/openapi.json", "/v1/osmand/TOKEN"]
    for path in re.findall(r"/v1/[\w./{}-]*[\w}]", page):
        if not any(re.fullmatch(pattern, path) for pattern in known):
            yield path


def anchors(file):
    headings = re.findall(r"^#+ (.*)", file.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def dead_links(file):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", file.read_text()):
        name, _, anchor = link.partition("#")
        target = file.parent / name if name else file
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def options_left_out():
    """A node's own options, without the settings for detection."""
    page = (ROOT / "docs/configuration.md").read_text()
    own = HELP[("node",)].partition("Detection settings:")[0]
    for flag in set(re.findall(FLAG, own)) - {"--help"}:
        if flag not in page and f"`{flag[2:].replace('-', '_')}" not in page:
            yield flag


faults = [f"docs/configuration.md lacks {flag}" for flag in options_left_out()]
for file in [ROOT / "README.md", ROOT / "CHANGELOG.md", *ROOT.glob("docs/**/*.md")]:
    page = file.read_text()
    for found in (unknown_commands(page), unknown_paths(page), dead_links(file)):
        faults += [f"{file.relative_to(ROOT)}: there is no {it}" for it in found]
assert not faults, "\n" + "\n".join(faults)
