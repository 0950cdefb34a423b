// The status page. The server decides the health; this renders it, or says that it is unknown.

import {createBadge, createBar, createElement, createName, createNote, createTable, fetchJson, formatCount, formatDuration, formatRanges, setContent} from './status-dom.js';
import {refreshLocks} from './status-locks.js';

const MAX_ROWS = 8;

/** An answer takes up to 1 s while the node probes others. */
const ANSWER_TIMEOUT_MS = 2000;
const SEVERITY_BY_STATE = {up: 'healthy', leader: 'healthy', follower: 'healthy', down: 'unavailable', unreachable: 'unavailable', unknown: 'unknown'};
const warningsBySource = new Map();

const getSeverity = state => SEVERITY_BY_STATE[state] ?? 'degraded';
const createStateBadge = (state, label = state.replaceAll('_', ' ')) => createBadge(getSeverity(state), label);
const countRunning = servers => `${servers.filter(server => getSeverity(server.state) !== 'unavailable').length} of ${servers.length}`;
const sumRates = partitions => partitions.reduce((sum, partition) => sum + partition.requests_per_second, 0);
const capitalizeText = text => text[0].toUpperCase() + text.slice(1);

function setWarnings(source, messages) {
  warningsBySource.set(source, messages);
  setContent('warnings', ...[...warningsBySource.values()].flat().map(message => createElement('p', '', `Warning: ${message}.`)));
}

function setHealth(state, advice) {
  document.querySelector('main').classList.toggle('outdated', state === 'unknown');
  document.title = `Tenure: ${state}`;
  setContent('health', createBadge(state), ` ${advice}`);
}

function renderSummary(status) {
  const values = {
    'Partitions serving': `${formatCount(status.partitions - status.unavailable_partitions)} of ${formatCount(status.partitions)}`,
    'Nodes up': countRunning(status.nodes),
    'Managers up': status.manager_leader ? countRunning(status.manager_details) : 'no leader',
    'Requests per second': status.manager_leader ? formatCount(sumRates(status.partition_details)) : 'unknown',
  };
  if (status.site) {
    const {role, term, lag_ms: lagMs, promotable} = status.site;
    values['Site'] = `${role}, term ${term}`;
    values[promotable ? 'Standby lag, promotable' : 'Standby lag, not promotable'] = lagMs === null ? 'unknown' : `${formatCount(lagMs)} ms`;
  }
  setContent('summary', ...Object.entries(values).map(([label, value]) =>
    createElement('section', '', createElement('span', 'muted', label), createElement('strong', '', value))));
  setHealth(status.health, status.safe_to_restart ? 'Safe to restart one machine' : 'Not safe to restart a machine');
  setContent('source', `Cluster ${status.cluster_id.slice(0, 8)}, seen from ${status.served_by} at ${new Date().toLocaleTimeString()}`);
  setWarnings('status', status.warnings);
}

function createProblem(problem) {
  const details = {
    'Action': capitalizeText(problem.action),
    'Servers': problem.servers.join(', '),
    'Partitions': problem.partitions.length > 0 && `${formatCount(problem.partitions.length)} in all: ${formatRanges(problem.partitions)}`,
    'Runbook': problem.alert,
  };
  return createElement('article', '',
    createElement('h3', '', createBadge(problem.health), ` ${problem.reason}`),
    createElement('dl', '', ...Object.entries(details).filter(([, text]) => text).flatMap(([label, text]) =>
      [createElement('dt', 'muted', label), createElement('dd', '', text)])));
}

function renderProblems({problems}) {
  document.getElementById('problem-section').hidden = problems.length === 0;
  setContent('problem-count', `Problems (${problems.length})`);
  setContent('problems', ...problems.map(createProblem));
}

function renderPartitions(status) {
  const grid = document.getElementById('partitions');
  grid.style.setProperty('--cell-size', `${status.partitions > 1024 ? 7 : 16}px`);
  if (grid.children.length !== status.partitions) {
    grid.replaceChildren(...status.partition_details.map(() => createElement('i', '')));
  }
  [...grid.children].forEach((cell, index) => {
    const partition = status.partition_details[index];
    cell.className = partition.health;
    cell.title = `Partition ${index}: ${partition.health}, primary ${partition.primary || 'none'}`;
  });
  setContent('legend', ...['healthy', 'degraded', 'unavailable'].flatMap(state =>
    [createElement('i', state), `${formatCount(status.partition_details.filter(partition => partition.health === state).length)} ${state}`]),
    status.moving_partitions > 0 ? `; ${formatCount(status.moving_partitions)} moving` : '');
  const busiest = status.partition_details
    .map((partition, index) => ({...partition, index}))
    .filter(partition => partition.requests_per_second >= 0.05)
    .sort((first, second) => second.requests_per_second - first.requests_per_second)
    .slice(0, Math.min(MAX_ROWS, Math.max(5, status.nodes.length)));
  setContent('hot-partitions', createTable(busiest, 'No request rates are reported.', {
    'Partition': partition => String(partition.index),
    'Primary': partition => partition.primary,
    'Requests/s': partition => partition.requests_per_second,
    '': partition => createBar(partition.requests_per_second / busiest[0].requests_per_second),
  }));
}

function renderServers(status) {
  const partitionsByPrimary = Map.groupBy(status.partition_details, partition => partition.primary);
  setContent('nodes', createTable(status.nodes.toSorted((first, second) => (first.state === 'up') - (second.state === 'up')), 'No node has registered.', {
    'Node': node => node.name,
    'State': node => createStateBadge(node.state, node.lifecycle === 'active' ? node.state : `${node.state}, ${node.lifecycle}`),
    'Address': node => node.address,
    'Host': node => node.zone ? `${node.host} (${node.zone})` : node.host,
    'Replicas': node => node.replicas,
    'Primaries': node => node.primaries,
    'Requests/s': node => status.manager_leader ? sumRates(partitionsByPrimary.get(node.name) ?? []) : 'unknown',
  }));
  setContent('managers', createTable(status.manager_details, '', {
    'Address': manager => manager.address,
    'State': manager => createStateBadge(manager.state),
  }));
  const describeAbsence = text => status.manager_leader ? text : 'Unknown without a manager leader.';
  setContent('gateways', createTable(status.gateways, describeAbsence('No gateway has reported.'), {
    'Address': gateway => gateway.address,
    'State': gateway => createStateBadge(gateway.state),
    'Clients': gateway => gateway.clients,
  }));
  setContent('failovers', createTable(status.failovers.slice(0, MAX_ROWS), describeAbsence('No failover is reported.'), {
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
  setWarnings('retention', retention.shortened ? [`feed history is deleted early to free space: ${description}`] : []);
}

async function refreshStatus() {
  const showUnknown = cause => setHealth('unknown', `This node does not report its status (${cause}). The figures below are outdated; open another node.`);
  const timer = setTimeout(showUnknown, ANSWER_TIMEOUT_MS, 'no answer');
  try {
    const status = await fetchJson('v1/status');
    [renderSummary, renderProblems, renderPartitions, renderServers, renderRetention].forEach(render => render(status));
  } catch (error) {
    showUnknown(error.message);
  } finally {
    clearTimeout(timer);
  }
}

function createConsumerBadge(consumer) {
  if (consumer.expired_partitions > 0) return createBadge('unavailable', 'history lost');
  if (consumer.unavailable_partitions > 0) return createBadge('unknown', 'lag unknown');
  if (consumer.at_risk) return createBadge('degraded', 'at risk');
  if (consumer.instances === 0) return createBadge('degraded', 'stopped');
  return consumer.warning ? createBadge('degraded', 'behind') : createBadge('healthy', 'ok');
}

function describeTimeLeft(consumer) {
  if (consumer.expired_partitions > 0) return `lost in ${formatCount(consumer.expired_partitions)} partitions`;
  if (consumer.instances > 0 && !consumer.warning) return '–';
  const timeLeft = formatDuration(consumer.time_left_ms);
  if (consumer.lag_records === 0) return `${timeLeft} after the next change`;
  return consumer.time_left_ms > 0 ? `in ${timeLeft}` : 'at any moment';
}

async function refreshConsumers() {
  try {
    const {consumers} = await fetchJson('v1/consumers');
    setContent('consumers', createTable(consumers.toSorted((first, second) => first.time_left_ms - second.time_left_ms), 'No named consumer exists.', {
      'Consumer': consumer => createName(consumer.name),
      'State': createConsumerBadge,
      'Instances': consumer => consumer.instances,
      'Records behind': consumer => consumer.lag_records,
      'Oldest unread': consumer => formatDuration(consumer.lag_ms),
      'Loses history': describeTimeLeft,
      'Retention used': consumer => createBar(consumer.lag_ms / Math.max(1, consumer.retention_ms)),
    }));
    setWarnings('consumers', consumers.filter(consumer => consumer.warning).map(consumer => consumer.warning));
  } catch (error) {
    setContent('consumers', createNote(`Not available: ${error.message}`));
  }
}

/** `schedule` starts each call after the first. requestAnimationFrame waits while the page is hidden. */
async function startPolling(refresh, intervalMs, schedule) {
  await refresh();
  setTimeout(() => schedule(() => startPolling(refresh, intervalMs, schedule)), intervalMs);
}

// A hidden tab still shows the health in its title.
startPolling(refreshStatus, 2000, queueMicrotask);
startPolling(refreshConsumers, 10000, requestAnimationFrame);
startPolling(refreshLocks, 5000, requestAnimationFrame);
