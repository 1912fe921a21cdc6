#!/usr/bin/env python3
"""Draws groups of waits in ms as bars, in one SVG: bars.py 'TITLE: NAME=MS; NAME=MS' ... > bars.svg"""

import sys
from xml.sax.saxutils import escape

COLOURS = ["#a0aec0", "#2b6cb0", "#2f855a"]
WIDTH, LEFT, LONGEST, ROW = 760, 130, 550, 20


def parse(word):
    title, bars = word.split(":")
    pairs = (bar.split("=") for bar in bars.split(";"))
    return title, [(name.strip(), int(ms)) for name, ms in pairs]


def rows(groups):
    scale = LONGEST / max(ms for _, bars in groups for _, ms in bars)
    for title, bars in groups:
        yield f'<text x="10" y="14" font-weight="bold">{escape(title)}</text>'
        for (name, ms), colour in zip(bars, COLOURS):
            yield (
                f'<text x="{LEFT - 8}" y="12" text-anchor="end">{escape(name)}</text>'
                f'<rect x="{LEFT}" width="{ms * scale:.0f}" height="15" fill="{colour}"/>'
                f'<text x="{LEFT + ms * scale + 6:.0f}" y="12">{ms:,} ms</text>'
            )


def main():
    drawn = list(rows([parse(word) for word in sys.argv[1:]]))
    size = f"{WIDTH} {ROW * len(drawn) + 10}"
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {size}" font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    for at, row in enumerate(drawn):
        print(f'<g transform="translate(0 {5 + at * ROW})">{row}</g>')
    print("</svg>")


if __name__ == "__main__":
    main()
