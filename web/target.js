// How close a query must come, and for how many groups. A link or a saved query may name what the menus lack.

import { byId } from './dom.js';

function choose(id, value, label) {
  const menu = byId(id);
  if (![...menu.options].some((option) => option.value === `${value}`)) menu.add(new Option(label, value));
  menu.value = value;
}

export function chooseTarget(until, largest) {
  const [share, groups] = [Number(until), Number(largest)];
  choose('until', share > 0 && share < 1 ? share : '', `± ${Number((100 * share).toPrecision(6))}%`);
  if (Number.isSafeInteger(groups) && groups > 0) choose('largest', groups, `${groups} largest groups`);
  else choose('largest', largest === 'all' ? largest : 20);
}
