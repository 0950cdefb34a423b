// The elements of the status page. All data reaches the page as text nodes, never as markup.

const REQUEST_TIMEOUT_MS = 15000;

/** Characters that are invisible, or that change the direction of other text. */
const HIDDEN_CHARACTERS = /(?! )[\p{Cc}\p{Cf}\p{Cs}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;

const escapeText = text =>
  text.replace(HIDDEN_CHARACTERS, character => `\\u{${character.codePointAt(0).toString(16).toUpperCase()}}`);

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children.map(child => typeof child === 'string' ? escapeText(child) : child));
  return element;
}

/** `severity` is healthy, degraded, unavailable or unknown. Each has its own symbol and colour. */
export const createBadge = (severity, label = severity) => createElement('span', `badge ${severity}`, label);
export const createNote = text => createElement('p', 'muted', text);
export const createName = name => createElement('code', '', name.replaceAll('\\', '\\\\'));
export const formatCount = count => count.toLocaleString('en-US', {maximumFractionDigits: count < 10 ? 1 : 0});

export function formatDuration(milliseconds) {
  const units = [['d', 86400e3], ['h', 3600e3], ['min', 60e3]];
  const [unit, size] = units.find(([, unitSize]) => milliseconds >= 2 * unitSize) ?? ['s', 1e3];
  return `${Number((milliseconds / size).toFixed(1))} ${unit}`;
}

/** Formats ascending numbers, such as "0–3, 7". */
export function formatRanges(numbers) {
  const ranges = [];
  for (const number of numbers) {
    if (ranges.at(-1)?.last === number - 1) ranges.at(-1).last = number;
    else ranges.push({first: number, last: number});
  }
  return ranges.map(({first, last}) => first === last ? first : `${first}–${last}`).join(', ');
}

export function createBar(fraction) {
  const fill = createElement('div', '');
  fill.style.width = `${100 * Math.min(1, fraction)}%`;
  return createElement('div', 'bar', fill);
}

/** `columns` maps each heading to a function from a row to its cell. */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createNote(emptyText);
  const table = createElement('table', '');
  const headingRow = table.createTHead().insertRow();
  const body = table.createTBody();
  const tableRows = rows.map(() => body.insertRow());
  for (const [heading, getCell] of Object.entries(columns)) {
    const values = rows.map(getCell);
    const className = typeof values[0] === 'number' ? 'number' : '';
    headingRow.append(createElement('th', className, heading));
    values.forEach((value, index) => tableRows[index].append(createElement('td', className, className ? formatCount(value) : value)));
  }
  return table;
}

/** Keeps the nodes that have not changed, and with them the selection, focus and scroll position. */
function updateChildren(parent, newChildren) {
  const oldChildren = [...parent.childNodes];
  oldChildren.slice(newChildren.length).forEach(child => child.remove());
  newChildren.forEach((newChild, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.append(newChild);
    else if (oldChild.isEqualNode(newChild)) return;
    else if (oldChild.cloneNode().isEqualNode(newChild.cloneNode())) updateChildren(oldChild, [...newChild.childNodes]);
    else oldChild.replaceWith(newChild);
  });
}

export function setContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement('div', '', ...children).childNodes]);
}

export async function fetchJson(path) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)}).catch(() => {
    throw new Error('the request failed or timed out');
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}
