// The result as a table with error bars. Only the rows in view exist as elements, so its size costs nothing.

import { aligned, count, estimate, inFull, isBounded, isEstimate, isNumeric, plain } from './digits.js';
import { byId, element, visible } from './dom.js';

const ROW_HEIGHT = 28;
/** Browsers cannot scroll much further than this many rows. Export has them all. */
export const MAX_ROWS = 500_000;

/** In characters. A column of long text must not push the numbers out of sight. */
const [WIDEST, WIDEST_ALONE, WIDEST_OVER_ESTIMATES] = [32, 200, 16];

const MOST_MEASURES_BESIDE_PLOT = 2;

export class Grid {
  view = byId('grid');
  body = byId('grid-body');

  constructor(onChange) {
    this.onChange = onChange;
    this.view.addEventListener('scroll', () => this.draw(this.trail));
    this.view.addEventListener('keydown', (event) => this.move(event));
    byId('find').addEventListener('input', ({ target }) => {
      this.trail.seek(target.value.trim());
      this.view.scrollTop = 0;
      onChange();
    });
    new ResizeObserver(() => this.trail && this.draw(this.trail)).observe(this.view);
  }

  /** Before its first result it is hidden, and is taken to fill half the window. */
  rowsInView() {
    return Math.ceil((this.view.clientHeight || window.innerHeight / 2) / ROW_HEIGHT);
  }

  draw(trail) {
    if (trail !== this.trail) [this.view.scrollTop, byId('find').value] = [0, ''];
    this.trail = trail;
    const [{ columns, provisional, state }, { rows, order }] = [trail.last, trail];
    const total = Math.min(rows.length, MAX_ROWS);
    const first = Math.max(0, Math.min(Math.floor(this.view.scrollTop / ROW_HEIGHT), total - 1));
    const shown = rows.slice(
      first,
      Math.min(total, first + Math.ceil(this.view.clientHeight / ROW_HEIGHT) + 1),
    );
    const isWide = trail.measures.size > MOST_MEASURES_BESIDE_PLOT;
    const widest = columns.length > 1 ? WIDEST : WIDEST_ALONE;
    const layouts = columns.map((column, at) =>
      layout(
        provisional?.[at] && state !== 'exact' ? { ...column, name: `${column.name} (so far)` } : column,
        shown.map((row) => row[at]),
        trail.measures.has(at),
        isWide && trail.measures.has(at) ? WIDEST_OVER_ESTIMATES : widest,
      ),
    );
    const [followedRow, followedColumn] = [trail.followedRow(), trail.followedColumn()];

    this.view.style.setProperty('--columns', layouts.map(({ width }) => width).join(' '));
    byId('results').classList.toggle('wide', isWide);
    this.view.ariaRowCount = total + 1;
    this.view.classList.toggle('exact', trail.last.state === 'exact');
    const found = trail.sought && `${count(rows.length, 'row')} found`;
    const picked = trail.isPicked() && rows.length > 1 && 'Sorted by estimates, so the bounds are wider';
    byId('found').textContent = [found, picked].filter(Boolean).join('. ');
    byId('grid-head').replaceChildren(
      ...layouts.map(({ heading }, column) =>
        Object.assign(heading, {
          ariaSort: order?.column === column ? (order.direction > 0 ? 'ascending' : 'descending') : null,
          onpointerdown: () => this.sortBy(column),
        }),
      ),
    );
    Object.assign(this.body.style, {
      height: `${total * ROW_HEIGHT}px`,
      paddingTop: `${first * ROW_HEIGHT}px`,
    });
    this.body.replaceChildren(
      ...shown.map((_, at) => {
        const cells = layouts.map(({ cells }, column) => {
          const selected = first + at === followedRow && column === followedColumn;
          const onpointerdown = () => this.follow(first + at, column);
          return Object.assign(cells[at], {
            role: 'gridcell',
            ariaSelected: selected,
            id: selected ? 'followed' : '',
            onpointerdown,
          });
        });
        return element('div', { role: 'row', ariaRowIndex: first + at + 2 }, ...cells);
      }),
    );
    this.view.setAttribute('aria-activedescendant', 'followed');
  }

  follow(row, column) {
    this.trail.follow(row, column);
    this.onChange();
  }

  sortBy(column) {
    this.trail.sortBy(column);
    this.view.scrollTop = 0;
    this.onChange();
  }

  move(event) {
    if (event.key === 'Enter') return this.sortBy(this.trail.followedColumn());
    const [{ columns }, { rows }] = [this.trail.last, this.trail];
    const page = Math.floor(this.view.clientHeight / ROW_HEIGHT) - 1;
    const step = {
      ArrowUp: [-1, 0],
      ArrowDown: [1, 0],
      ArrowLeft: [0, -1],
      ArrowRight: [0, 1],
      PageUp: [-page, 0],
      PageDown: [page, 0],
      Home: [-Infinity, 0],
      End: [Infinity, 0],
    }[event.key];
    if (!step || !rows.length) return;
    event.preventDefault();
    const within = (value, length) => Math.max(0, Math.min(value, length - 1));
    const row = within(this.trail.followedRow() + step[0], Math.min(rows.length, MAX_ROWS));
    this.view.scrollTop = Math.min(
      row * ROW_HEIGHT,
      Math.max(this.view.scrollTop, (row + 1 - page) * ROW_HEIGHT),
    );
    this.follow(row, within(this.trail.followedColumn() + step[1], columns.length));
  }
}

function texts(cell, column, isMeasure) {
  if (isEstimate(cell)) return estimate(cell);
  if (cell === null) return ['NULL', ''];
  const isDouble = typeof cell === 'number' && !/INT|DECIMAL/.test(column.type);
  if (!isDouble) return [visible(String(cell)), ''];
  const isFloat = column.type === 'FLOAT';
  return [isMeasure && !isFloat ? plain(cell) : inFull(cell, isFloat), ''];
}

/** One column's heading, the cells in view, and the width that they need. */
function layout(column, cells, isMeasure, widest) {
  let written = cells.map((cell) => texts(cell, column, isMeasure));
  if (isNumeric(column) && !cells.some(isEstimate))
    written = aligned(written.map(([text]) => text)).map((text) => [text, '']);
  const longest = (part) => Math.max(0, ...written.map((text) => text[part].length));
  const needed = Math.max(longest(0), Math.min(column.name.length + 3, widest));
  const [valueWidth, spreadWidth] = [isNumeric(column) ? needed : Math.min(needed, widest), longest(1)];
  const kind = isNumeric(column) ? 'number' : '';
  const heading = { role: 'columnheader', title: `${column.name}: ${column.type}. Click to sort.` };
  if (!isMeasure) {
    return {
      width: `calc(${valueWidth + 1}ch + 24px)`,
      heading: element('div', { ...heading, className: kind }, element('b', {}, visible(column.name))),
      cells: cells.map((cell, at) =>
        element(
          'div',
          { className: cell === null ? `${kind} null` : kind, title: visible(`${cell ?? 'NULL'}`) },
          written[at][0],
        ),
      ),
    };
  }
  const style = `--value: ${valueWidth + 1}ch; --spread: ${spreadWidth}ch`;
  const bars = errorBars(cells);
  return {
    width: `minmax(calc(${valueWidth + spreadWidth}ch + 110px), 1fr)`,
    heading: element(
      'div',
      { ...heading, className: 'measure number', style },
      element('b', {}, visible(column.name)),
    ),
    cells: cells.map((cell, at) => {
      const thin = isEstimate(cell) && cell.low === null && cell.high === null;
      const parts = [
        element('span', isEstimate(cell) ? { className: 'estimated' } : { title: `${cell ?? 'NULL'}` }, written[at][0]),
        element('span', { className: 'spread' }, written[at][1]),
      ];
      return element(
        'div',
        { className: `measure number${thin ? ' thin' : ''}`, style },
        ...parts,
        thin ? element('small', {}, 'no bounds') : bars[at],
      );
    }),
  };
}

/** The bars in view share one scale, so that overlapping intervals can be seen to overlap. */
function errorBars(cells) {
  const spans = cells.map((cell) => {
    if (isEstimate(cell)) return isBounded(cell) ? [cell.low, cell.value, cell.high] : null;
    return cell !== null && Number.isFinite(Number(cell)) ? Array(3).fill(Number(cell)) : null;
  });
  const ends = spans.flatMap((span) => span ?? []);
  const [least, range] = [Math.min(...ends), Math.max(...ends) - Math.min(...ends)];
  return spans.map((span) => {
    const track = element('span', { className: 'track' });
    if (!span) return track;
    const [low, value, high] = span.map((end) => (range ? (100 * (end - least)) / range : 50));
    if (high > low)
      track.append(element('i', { className: 'interval', style: `left: ${low}%; width: ${high - low}%` }));
    track.append(element('i', { className: 'point', style: `left: ${value}%` }));
    return track;
  });
}
