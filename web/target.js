// How close a query must come, and for how many groups. A link or a saved query may name what the menus lack.

import { byId } from './dom.js';

function choose(id, value, label) {
  const menu = byId(id);
  if (![...menu.options].some((option) => option.value === `${value}`)) menu.add(new Option(label, value));
  menu.value = value;
}

/** As a request's `until`. The coordinator says what is wrong with a width. */
export function chosenTarget() {
  const [rule, width] = [byId('until').value, byId('width').value.trim()];
  return width ? [rule, `±${width}`].filter(Boolean).join(', ') : Number(rule) || rule || undefined;
}

export function chooseTarget(until, largest, width, columns) {
  const [share, groups] = [Number(until), Number(largest)];
  if (share > 0 && share < 1) choose('until', share, `± ${Number((100 * share).toPrecision(6))}%`);
  else choose('until', until === 'sign' ? until : '');
  [byId('width').value, byId('deciding').value] = [width ?? '', columns ?? ''];
  if (Number.isSafeInteger(groups) && groups > 0) choose('largest', groups, `${groups} largest groups`);
  else if (groups > 0 && groups < 1) choose('largest', groups, `${Number((100 * groups).toPrecision(6))}% of the groups`);
  else choose('largest', largest === 'all' ? largest : 20);
}
