// What lines and bars have in common: a row's numbers, and the names and colours of the series.

import { isBounded, isEstimate } from './digits.js';
import { element, visible } from './dom.js';

/** The first seven are told apart by the colour-blind too. */
const COLOURS = ['#0072b2', '#d55e00', '#009e73', '#cc79a7', '#e69f00', '#56b4e9', '#555555', '#7435b3', '#8c2d19', '#9aa800'];
/** Each colour serves twice: the second time its line is dashed, and its bar pale. */
export const MOST_SERIES = 2 * COLOURS.length;
export const lookOf = (series) => ({ tone: COLOURS[series % COLOURS.length], isSecond: series >= COLOURS.length });

export const label = (cells) => visible(cells.map((cell) => `${cell ?? 'NULL'}`).join(', '));
export const byName = new Intl.Collator('en', { numeric: true }).compare;
/** Tells NULL from 'NULL', as a label does not. */
export const keyOf = (row, keys) => JSON.stringify(keys.map((at) => row[at]));

/** The rows, parted by their values of these keys. */
export const seriesOf = (rows, keys) =>
  [...Map.groupBy(rows, (row) => keyOf(row, keys)).values()].map((rows) => ({
    name: label(keys.map((at) => rows[0][at])),
    rows,
  }));

/** High, low and value. An estimate without bounds may be wild, and is left out. */
export function span(cell) {
  if (isEstimate(cell)) return isBounded(cell) ? [cell.high, cell.low, cell.value] : [null, null, null];
  return Array(3).fill(cell !== null && Number.isFinite(Number(cell)) ? Number(cell) : null);
}

export const legendEntry = (name, fill, className) =>
  element('span', {}, element('i', { className, style: `background: ${fill}` }), name);
