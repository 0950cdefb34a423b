// The lock search. It fetches the locks by name in batches, and shows one page of a batch.

import {createElement, createName, createNote, createTable, fetchJson, formatCount, formatDuration, setContent} from './status-dom.js';

const BATCH_SIZE = 1000;
const PAGE_SIZE = 10;
const TYPING_DELAY_MS = 300;
const [prefixInput, previousButton, nextButton] =
  ['lock-prefix', 'previous-locks', 'next-locks'].map(id => document.getElementById(id));

/** The `start_after` of each batch up to the current one. */
let batchStarts = [''];
let batch = {locks: []};
let pageOffset = 0;
let requestNumber = 0;
let typingTimer;

function createCopyButton(name) {
  const button = createElement('button', '', 'Copy');
  button.dataset.name = name;
  return button;
}

function renderLocks() {
  const locks = batch.locks.slice(pageOffset, pageOffset + PAGE_SIZE);
  const hasNextBatch = batch.next_start_after !== undefined;
  const batchOffset = (batchStarts.length - 1) * BATCH_SIZE;
  const order = prefixInput.value ? 'by name' : hasNextBatch || batchOffset > 0 ? `most waiters first in each ${formatCount(BATCH_SIZE)} names` : 'most waiters first';
  setContent('locks', createTable(locks, 'No matching lock is held.', {
    'Lock': lock => createName(lock.lock),
    '': lock => createCopyButton(lock.lock),
    'Holder': lock => lock.holders ? `holders: ${formatCount(lock.holders.length)}, permits: ${formatCount(lock.permits_in_use)} of ${formatCount(lock.permits)}` :
      lock.holder ? createName(lock.holder) : `lease ${lock.lease}`,
    'Token': lock => String(lock.token),
    'Time left': lock => formatDuration(lock.time_left_ms),
    'Waiters': lock => lock.waiters,
  }));
  setContent('lock-range', locks.length === 0 ? '' :
    `${formatCount(batchOffset + pageOffset + 1)}–${formatCount(batchOffset + pageOffset + locks.length)} of ` +
    `${hasNextBatch ? 'over ' : ''}${formatCount(batchOffset + batch.locks.length)}, ${order}`);
  setContent('lock-gaps', batch.unavailable_partitions > 0 ? `The locks of ${formatCount(batch.unavailable_partitions)} unavailable partitions are not listed.` : '');
  previousButton.disabled = batchOffset + pageOffset === 0;
  nextButton.disabled = !hasNextBatch && pageOffset + PAGE_SIZE >= batch.locks.length;
}

export async function refreshLocks() {
  const currentNumber = ++requestNumber;
  const query = new URLSearchParams({prefix: prefixInput.value, start_after: batchStarts.at(-1), limit: BATCH_SIZE});
  const result = await fetchJson(`v1/status/locks?${query}`).catch(error => error);
  if (currentNumber !== requestNumber) return;
  if (result instanceof Error) {
    setContent('locks', createNote(`Not available: ${result.message}`));
    setContent('lock-range');
    return;
  }
  batch = result;
  // A search keeps the order of names, in which the exact name is the first.
  if (!query.get('prefix')) batch.locks.sort((first, second) => second.waiters - first.waiters);
  pageOffset = Math.min(pageOffset, Math.max(0, Math.ceil(batch.locks.length / PAGE_SIZE) - 1) * PAGE_SIZE);
  renderLocks();
}

function loadBatch(newBatchStarts, newPageOffset) {
  batchStarts = newBatchStarts;
  pageOffset = newPageOffset;
  previousButton.disabled = nextButton.disabled = true;
  refreshLocks();
}

function turnPage(offsetChange) {
  pageOffset += offsetChange;
  if (pageOffset < 0) loadBatch(batchStarts.slice(0, -1), BATCH_SIZE - PAGE_SIZE);
  else if (pageOffset >= batch.locks.length) loadBatch([...batchStarts, batch.next_start_after], 0);
  else renderLocks();
}

previousButton.addEventListener('click', () => turnPage(-PAGE_SIZE));
nextButton.addEventListener('click', () => turnPage(PAGE_SIZE));
prefixInput.addEventListener('input', () => {
  clearTimeout(typingTimer);
  typingTimer = setTimeout(() => loadBatch([''], 0), TYPING_DELAY_MS);
});

// navigator.clipboard exists only with HTTPS or on loopback.
document.getElementById('locks').addEventListener('click', ({target}) => {
  if (target.dataset.name === undefined) return;
  document.addEventListener('copy', event => {
    event.clipboardData.setData('text/plain', target.dataset.name);
    event.preventDefault();
    target.textContent = 'Copied';
  }, {once: true});
  document.execCommand('copy');
});
