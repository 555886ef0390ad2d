"""Draws the plots of docs/performance.md from the figures below, which `scripts/measure` printed."""

from pathlib import Path

DOCS = Path(__file__).parent.parent / "docs"
LEFT, WIDTH, ROW = 250, 400, 22


def bars(name, title, target, values):
    """One bar for each value, red where it passes the dashed target."""
    scale, bottom = WIDTH / max(values.values()), 40 + ROW * len(values)
    parts = ['<rect width="100%" height="100%" fill="white"/>', f'<text x="10" y="20" font-weight="bold">{title}</text>']
    for place, (label, value) in enumerate(values.items()):
        y, length, colour = 40 + ROW * place, value * scale, "#c44" if value > target else "#47a"
        parts += [
            f'<text x="{LEFT - 8}" y="{y + 12}" text-anchor="end">{label}</text>',
            f'<rect x="{LEFT}" y="{y}" width="{length:.0f}" height="16" fill="{colour}"/>',
            f'<text x="{LEFT + length + 5:.0f}" y="{y + 12}">{value:.2f}</text>',
        ]
    x = round(LEFT + target * scale)
    parts += [
        f'<path d="M{x} 34V{bottom}" stroke="black" stroke-dasharray="4"/>',
        f'<text x="{x}" y="{bottom + 14}" text-anchor="middle">target</text>',
    ]
    size = f'width="{LEFT + WIDTH + 50}" height="{bottom + 24}"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    (DOCS / name).write_text("\n".join([opening, *parts, "</svg>\n"]))


bars(
    "p99.svg",
    "200 analysts: p99 seconds to usable, whole mix",
    2,
    {
        "calm": 0.782,
        "crashes and pauses": 0.74,
        "and a slow worker, seed 2": 1.040,
        "seed 4": 1.071,
        "seed 6": 1.032,
        "before the work on the tail, seed 2": 2.513,
    },
)
bars(
    "cpu-to-exact.svg",
    "CPU to exact, as a multiple of DuckDB's (run 1)",
    1.5,
    {
        "margin_per_lane": 9.219 / 52.045,
        "revenue_by_month": 1.120 / 1.415,
        "margin_share_by_region": 5.507 / 54.664,
        "one_lane_spot_or_contract": 0.658 / 2.259,
        "top_carriers": 1.935 / 0.950,
        "price_against_market": 10.897 / 7.565,
        "one_carriers_market": 0.681 / 1.621,
    },
)
