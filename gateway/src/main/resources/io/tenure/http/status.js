// All data reaches the page as text nodes, never as markup.

const MAX_ROWS = 8;
const REQUEST_TIMEOUT_MS = 15000;
const warningsBySource = new Map();
const lockPrefixInput = document.getElementById('lock-prefix');

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);
const createBadge = (state, label = state) => createElement('span', `badge ${state}`, label);
const createNote = text => createElement('p', 'muted', text);
const formatCount = count => count.toLocaleString('en-US');
const sumRates = partitions => partitions.reduce((sum, partition) => sum + partition.requests_per_second, 0);

function formatDuration(milliseconds) {
  const units = [['d', 86400e3], ['h', 3600e3], ['min', 60e3]];
  const [unit, size] = units.find(([, unitSize]) => milliseconds >= 2 * unitSize) ?? ['s', 1e3];
  return `${Number((milliseconds / size).toFixed(1))} ${unit}`;
}

function createBar(fraction) {
  const fill = createElement('div', '');
  fill.style.width = `${100 * Math.min(1, fraction)}%`;
  return createElement('div', 'bar', fill);
}

/** `columns` maps each heading to a function from a row to its cell. */
function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createNote(emptyText);
  const table = createElement('table', '');
  const headingRow = table.createTHead().insertRow();
  const body = table.createTBody();
  const tableRows = rows.map(() => body.insertRow());
  for (const [heading, getCell] of Object.entries(columns)) {
    const values = rows.map(getCell);
    const className = typeof values[0] === 'number' ? 'number' : '';
    headingRow.append(createElement('th', className, heading));
    values.forEach((value, index) => {
      const cell = createElement('td', className, className ? formatCount(value) : value);
      cell.title = cell.textContent;
      tableRows[index].append(cell);
    });
  }
  return table;
}

function setWarnings(source, messages) {
  if (String(warningsBySource.get(source)) === String(messages)) return;
  warningsBySource.set(source, messages);
  setContent('warnings', ...[...warningsBySource.values()].flat().map(message => createElement('p', '', message)));
}

async function fetchJson(path) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function renderSummary(status) {
  const servingCount = status.partitions - status.unavailable_partitions;
  const values = {
    'Nodes up': `${status.nodes.filter(node => node.state !== 'down').length} of ${status.nodes.length}`,
    'Partitions serving': `${formatCount(servingCount)} of ${formatCount(status.partitions)}`,
    'Requests per second': status.manager_leader ? formatCount(sumRates(status.partition_details)) : 'unknown',
    'Manager leader': status.manager_leader ?? 'none',
  };
  setContent('summary', ...Object.entries(values).map(([label, value]) =>
    createElement('section', '', createElement('span', 'muted', label), createElement('strong', '', value))));
  setContent('health', createBadge(status.health));
  setContent('source', `Cluster ${status.cluster_id.slice(0, 8)}, seen from ${status.served_by} at ${new Date().toLocaleTimeString()}`);
  document.title = `Tenure: ${status.health}`;
}

function renderPartitions(status) {
  const grid = document.getElementById('partitions');
  grid.style.setProperty('--cell-size', `${status.partitions > 1024 ? 6 : 14}px`);
  if (grid.children.length !== status.partitions) {
    grid.replaceChildren(...status.partition_details.map(() => createElement('i', '')));
  }
  [...grid.children].forEach((cell, index) => {
    const partition = status.partition_details[index];
    cell.className = partition.health;
    cell.title = `Partition ${index}: ${partition.health}, primary ${partition.primary || 'none'}`;
  });
  setContent('problems', ...status.problems.slice(0, MAX_ROWS).map(problem =>
    createElement('p', '', createBadge(problem.health, `${problem.partitions.length} ${problem.health}`), ` ${problem.reason}`)),
    ...status.warnings.map(warning => createElement('p', '', createBadge('degraded', 'warning'), ` ${warning}`)));
  const busiest = status.partition_details
    .map((partition, index) => ({...partition, index}))
    .filter(partition => partition.requests_per_second > 0)
    .sort((first, second) => second.requests_per_second - first.requests_per_second)
    .slice(0, Math.min(MAX_ROWS, Math.max(5, status.nodes.length)));
  setContent('hot-partitions', createTable(busiest, 'No request rates are reported.', {
    'Partition': partition => String(partition.index),
    'Primary': partition => partition.primary,
    'Requests/s': partition => partition.requests_per_second,
    '': partition => createBar(partition.requests_per_second / busiest[0].requests_per_second),
  }));
}

function renderNodes(status) {
  const partitionsByPrimary = Map.groupBy(status.partition_details, partition => partition.primary);
  setContent('nodes', createTable(status.nodes, 'No node has registered.', {
    'Node': node => node.name,
    'State': node => createBadge(node.state, node.lifecycle === 'active' ? node.state : `${node.state}, ${node.lifecycle}`),
    'Address': node => node.address,
    'Host': node => node.zone ? `${node.host} (${node.zone})` : node.host,
    'Replicas': node => node.replicas,
    'Primaries': node => node.primaries,
    'Requests/s': node => sumRates(partitionsByPrimary.get(node.name) ?? []),
  }));
  setContent('failovers', createTable(status.failovers.slice(0, MAX_ROWS), 'No failover is reported.', {
    'From': failover => failover.node,
    'Cause': failover => failover.cause.replaceAll('_', ' '),
    'Partitions': failover => failover.partitions,
    'When': failover => failover.age_ms === null ? 'under an earlier leader' : `${formatDuration(failover.age_ms)} ago`,
  }));
}

function renderRetention({retention, served_by: nodeName}) {
  const description = `${nodeName} holds at least ${formatDuration(retention.held_ms)} of the configured ${formatDuration(retention.configured_ms)}`;
  setContent('retention',
    createBar(retention.held_ms / retention.configured_ms),
    createNote(`${description}. Its archive has ${formatCount(Math.round(retention.archive_bytes / 2 ** 20))} MiB.`));
  setWarnings('retention', retention.shortened ? [`Feed history is deleted early to free space: ${description}.`] : []);
}

async function refreshStatus() {
  try {
    const status = await fetchJson('v1/status');
    [renderSummary, renderPartitions, renderNodes, renderRetention].forEach(render => render(status));
    document.querySelector('main').classList.remove('outdated');
    setWarnings('status', status.manager_leader ? [] : ['No manager leader answers this node, so the states below may be outdated.']);
  } catch (error) {
    document.querySelector('main').classList.add('outdated');
    document.title = 'Tenure: unknown';
    setContent('health', createBadge('unavailable', 'unknown'));
    setWarnings('status', [`This node does not report its status: ${error.message}`]);
  }
}

async function refreshLocks() {
  const prefix = lockPrefixInput.value;
  const page = await fetchJson(`v1/locks?${new URLSearchParams({prefix, limit: 1000})}`);
  if (prefix !== lockPrefixInput.value) return;
  const locks = page.locks.toSorted((first, second) => second.waiters - first.waiters).slice(0, MAX_ROWS);
  const scope = page.next_start_after === undefined ? 'held locks' : 'first held locks by name';
  setContent('locks',
    createTable(locks, 'No matching lock is held.', {
      'Lock': lock => lock.lock,
      'Holder': lock => lock.holder || `lease ${lock.lease}`,
      'Token': lock => String(lock.token),
      'Time left': lock => formatDuration(lock.time_left_ms),
      'Waiters': lock => lock.waiters,
    }),
    createNote(page.locks.length > MAX_ROWS ? `The ${MAX_ROWS} with the most waiters among the ${formatCount(page.locks.length)} ${scope}.` : ''));
}

async function refreshConsumers() {
  const {consumers} = await fetchJson('v1/consumers');
  setContent('consumers', createTable(consumers, 'No named consumer exists.', {
    'Consumer': consumer => consumer.name,
    'State': consumer => consumer.expired_partitions > 0 ? createBadge('unavailable', 'history lost')
      : consumer.at_risk ? createBadge('degraded', 'at risk') : createBadge('healthy', 'ok'),
    'Instances': consumer => consumer.instances,
    'Records behind': consumer => consumer.lag_records,
    'Oldest unread': consumer => formatDuration(consumer.lag_ms),
    'Retention used': consumer => createBar(consumer.lag_ms / Math.max(1, consumer.retention_ms)),
  }));
  setWarnings('consumers', consumers.filter(consumer => consumer.warning).map(consumer => `Warning: ${consumer.warning}.`));
}

/** Calls `refresh` periodically while the page is visible. Returns a function that calls it at once. */
function startPolling(sectionId, intervalMs, refresh) {
  const refreshSection = () => refresh().catch(error => setContent(sectionId, createNote(`Not available: ${error.message}`)));
  async function pollOnce() {
    await refreshSection();
    setTimeout(() => requestAnimationFrame(pollOnce), intervalMs);
  }
  pollOnce();
  return refreshSection;
}

setContent('legend', ...['healthy', 'degraded', 'unavailable'].map(state => createBadge(state)));
startPolling('summary', 2000, refreshStatus);
startPolling('consumers', 10000, refreshConsumers);
lockPrefixInput.addEventListener('change', startPolling('locks', 5000, refreshLocks));
