#!/usr/bin/env python3
"""Draws waits as bars, by their parts: bars.py < journal/waits.txt > journal/waits.svg

A line with `=` is a bar, as in `typed = phone 3 + fleet 83`. Any other is a title, and what follows its `|` is a note.
"""

import sys
from xml.sax.saxutils import escape

PARTS = {
    "phone": ("#e69f00", "the phone's own work, median"),
    "fleet": ("#0072b2", "the fleet, median"),
    "tail": ("#c4ccd6", "from the median to the slowest 1%"),
    "all": ("#009e73", "link and fleet, slowest 1%"),
}
WIDTH, LEFT, LONGEST, ROW = 800, 150, 580, 20


def parse(line: str) -> tuple[str, list[tuple[str, int]]]:
    name, _, parts = line.partition("=")
    return name.strip(), [(part, int(ms)) for part, ms in map(str.split, parts.split("+"))] if parts else []


def title(text: str) -> str:
    bold, _, note = text.partition("|")
    return f'<text x="10" y="14"><tspan font-weight="bold">{escape(bold)}</tspan><tspan fill="#555">{escape(note)}</tspan></text>'


def bar(name: str, parts: list[tuple[str, int]], scale: float) -> str:
    drawn, total = f'<text x="{LEFT - 8}" y="12" text-anchor="end">{escape(name)}</text>', 0
    for part, ms in parts:
        drawn += f'<rect x="{LEFT + total * scale:.1f}" width="{ms * scale:.1f}" height="15" fill="{PARTS[part][0]}"/>'
        total += ms
    return drawn + f'<text x="{LEFT + total * scale + 6:.0f}" y="12">{total:,} ms</text>'


def legend() -> str:
    drawn, x = "", 10
    for colour, words in PARTS.values():
        drawn += f'<rect x="{x}" y="6" width="10" height="10" fill="{colour}"/><text x="{x + 14}" y="15">{words}</text>'
        x += 30 + 6 * len(words)
    return drawn


def main() -> None:
    lines = [parse(line) for line in sys.stdin if line.strip()]
    scale = LONGEST / max(sum(ms for _, ms in parts) for _, parts in lines)
    rows = [bar(name, parts, scale) if parts else title(name) for name, parts in lines] + [legend()]
    size = f"{WIDTH} {ROW * len(rows) + 10}"
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {size}" font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    for at, row in enumerate(rows):
        print(f'<g transform="translate(0 {5 + at * ROW})">{row}</g>')
    print("</svg>")


if __name__ == "__main__":
    main()
