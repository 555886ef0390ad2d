// Numbers with no more digits than their bounds support, by the rule in docs/intervals.md.

export const isEstimate = (cell) => cell !== null && typeof cell === 'object';
export const isBounded = (cell) => isEstimate(cell) && cell.low !== null && cell.high !== null;
export const isNumeric = (column) => /INT(?!ERVAL)|DOUBLE|FLOAT|REAL|DECIMAL/.test(column.type);

/** The power of ten of the last of so many significant digits. */
const place = (value, digits) => (value ? Math.floor(Math.log10(Math.abs(value))) + 1 - digits : 0);

/** Beyond these, a number is mostly zeros. */
const isExtreme = (value) => value !== 0 && (Math.abs(value) >= 1e15 || Math.abs(value) < 1e-7);

function atPlace(value, power) {
  if (isExtreme(value) && Math.abs(power) > 7)
    return value.toExponential(Math.min(Math.max(place(value, 1) - power, 0), 16));
  const decimals = Math.min(Math.max(-power, 0), 100);
  const rounded = Math.round(value / 10 ** power) * 10 ** power + 0;
  return rounded.toLocaleString('en-US', {
    minimumFractionDigits: decimals,
    maximumFractionDigits: decimals,
  });
}

/**
 * A double that is known exactly. One that was rounded or typed has all its digits. Any other has the ten that exact
 * answers agree on, or its cents if those are finer.
 */
export function plain(value) {
  const digits = Number(value.toPrecision(14)) === value ? 14 : 10;
  if (isExtreme(value)) return Number(value.toPrecision(digits)).toExponential();
  return value.toLocaleString('en-US', { maximumSignificantDigits: Math.max(digits, place(value, 1) + 3) });
}

/** With the fewest digits that tell it from any other DOUBLE, or FLOAT. Two keys or stored values never look alike. */
export function inFull(value, isFloat) {
  const shorter = isFloat ? [6, 7, 8, 9].map((digits) => Number(value.toPrecision(digits))) : [];
  const shown = shorter.find((it) => Math.fround(it) === Math.fround(value)) ?? value;
  return isExtreme(shown) ? shown.toExponential() : shown.toLocaleString('en-US', { maximumSignificantDigits: 21 });
}

/** Pads numbers on the right, so that their decimal points line up. */
export function aligned(texts) {
  const decimals = (text) => text.split('.')[1]?.length ?? 0;
  const most = Math.max(0, ...texts.map(decimals));
  const [pointSpace, digitSpace] = ['\u2008', '\u2007'];
  return texts.map(
    (text) => text + (most && !decimals(text) ? pointSpace : '') + digitSpace.repeat(most - decimals(text)),
  );
}

function outwards(end, width, round) {
  const power = place(width, 2);
  return atPlace(round(end / 10 ** power) * 10 ** power, power);
}

/** The value, and what follows it. */
export function estimate({ value, low, high }) {
  if (value === null) return ['?', ''];
  if (low === null && high === null) return [`~${atPlace(value, place(value, 2))}`, '± ?'];
  if (high === null) return [`≥ ${plain(low)}`, ''];
  if (low === null) return [`≤ ${plain(high)}`, ''];
  if (low === high) return [plain(value), '± 0'];
  // A MAX or a MIN lies at one end of its bounds, and the other end is only what the table's statistics allow.
  if (value === low) return [`≥ ${plain(low)}`, `≤ ${outwards(high, high - low, Math.ceil)}`];
  if (value === high) return [`≤ ${plain(high)}`, `≥ ${outwards(low, high - low, Math.floor)}`];
  const halfWidth = Math.max(high - value, value - low);
  const finest = value ? Math.min(place(value, 6), -2) : -Infinity;
  const power = Math.max(place(halfWidth, halfWidth / 10 ** place(halfWidth, 1) < 3 ? 2 : 1), finest);
  const unit = 10 ** power;
  const shown = Math.round(value / unit) * unit;
  const spread = Math.max(Math.ceil(Math.max(high - shown, shown - low) / unit - 1e-9), 1) * unit;
  return [atPlace(shown, power), `± ${atPlace(spread, power)}`];
}

export const count = (number, noun) => `${number.toLocaleString('en-US')} ${noun}${number === 1 ? '' : 's'}`;
export const compact = (number) => number.toLocaleString('en-US', { notation: 'compact' });
export const seconds = (ms) => `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
/** Rounded down, so that only a whole input reads 100%. */
export const percent = (fraction) => `${(Math.floor(fraction * 1000) / 10).toFixed(1)}%`;
export const size = (bytes) =>
  `${bytes
    .toLocaleString('en-US', { notation: 'compact' })
    .replace('B', 'G')
    .replace(/([\d.]+)/, '$1 ')}B`;
