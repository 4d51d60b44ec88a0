import { createElement, getElement, setContent, setRows } from "./elements.js";
import { renderLosses } from "./loss_chart.js";

const POLL_INTERVAL_MILLISECONDS = 1500;
const STALE_WARNING_MILLISECONDS = 2500;
const REQUEST_TIMEOUT_MILLISECONDS = 15000;
const MAX_WEIGHTS_OFFSET = 10 ** 15 - 1;
const OFFENCES = {
  equivocation: "signed two blocks",
  false_result: "signed a false result",
  forgery: "attested a forged update",
  false_accusation: "accused a valid update",
  removal: "removed by the operator",
};

const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatShare = new Intl.NumberFormat("en", { style: "percent" }).format;
const formatOptional = (value, formatValue) => (value === null ? "–" : formatValue(value));
const formatEndTime = (seconds) =>
  new Date(Date.now() + 1000 * seconds).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

// Names are not unique, so each is shown with the start of its key.
const createNodeLabel = (node, suffix = "") =>
  createElement(
    "span",
    { title: node.public_key || node.key_hash },
    createElement("bdi", {}, node.public_key ? node.name : "Key without an account"),
    createElement("small", {}, ` ${(node.public_key || node.key_hash).slice(0, 8)}${suffix}`),
  );

const createHashLink = ({ epoch, hash }, length) =>
  createElement("a", { href: `v1/checkpoints/${epoch}`, class: "hash" }, hash.slice(0, length));

const createWeightsLink = ({ epoch }) =>
  createElement(
    "a",
    { href: `v1/checkpoints/${epoch}/weights`, download: "", "aria-label": `Weights of epoch ${epoch}` },
    "weights",
  );

function describeLoss({ loss, loss_epoch: epoch, estimated_loss: estimate, estimated_loss_epoch: estimateEpoch }) {
  if (estimate !== null) return [`Validation loss at epoch ${estimateEpoch}`, `about ${estimate.toFixed(2)}`];
  return loss === null ? ["Validation loss", "–"] : [`Validation loss at epoch ${epoch}`, loss.toFixed(3)];
}

function renderStatus(status, overview) {
  const { training } = status;
  setContent("run-name", overview.run_name);
  setContent("node-name", status.name);
  setContent("run-summary", `${overview.parameter_count.toLocaleString("en")} parameters · run ${status.run_id.slice(0, 12)}`);
  setContent("state", `This node is ${status.activity}.`);
  getElement("state").className = status.phase === "banned" ? "alert" : "";
  const alerts = [
    status.phase === "banned" && `This page is outdated: a banned node stops following the run, so it shows epoch ${status.finalized_epoch}. Another node has the final credit and rank.`,
    ...status.audit_alarm_epochs.map((epoch) => `Audit alarm: a merged update of epoch ${epoch} failed replay.`),
    ...(status.dropped_audit_count ? [`Audit alarm: the inputs of ${status.dropped_audit_count} sampled merges were withheld.`] : []),
    ...status.inherited_audit_alarms.map((text) => `Audit alarm: ${text}.`),
    ...status.abandoned_audit_epochs.map((epoch) => `Audit: a sample of epoch ${epoch} is unaudited, since its auditors or inputs were absent.`),
    ...Object.values(training.alarms).map((text) => `Alarm: ${text}.`),
    ...[...status.network.warnings, ...status.source_warnings].map((text) => `Warning: ${text}.`),
    status.stall_reason && `Stalled for ${Math.round(status.seconds_since_finalization)} s: ${status.stall_reason}.`,
    status.data_error && `Training waits for its data, and retries by itself: ${status.data_error}`,
    status.upgrade_notice && `Upgrade: ${status.upgrade_notice}.`,
  ];
  setContent("alerts", ...alerts.filter(Boolean).map((text) => createElement("li", { class: "alert" }, text)));
  const summary = [
    ["Finalized epoch", status.finalized_epoch + (overview.final_epoch ? ` (${overview.trained_epoch_count} of ${overview.final_epoch} trained)` : "")],
    describeLoss(training),
    ["Updates merged recently", formatOptional(training.merged_share, formatShare)],
    !status.is_observer && ["Updates credited to this node", status.credit],
    ["Tokens trained", formatCount(training.token_count)],
    ["Tokens per second", formatOptional(training.tokens_per_second, formatCount)],
    ["Expected end", formatOptional(training.remaining_seconds, formatEndTime)],
    // Only the aggregators of a phase see its votes.
    !status.is_observer &&
      (status.votes_held ? ["Votes held / needed", `${status.votes_held} / ${status.votes_needed}`] : ["Votes needed", status.votes_needed]),
  ];
  const createItem = ([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value));
  setContent("summary", ...summary.filter(Boolean).map(createItem));
  getElement("member-section").style.display = status.is_observer ? "none" : "";
  getElement("traffic-meter").value = status.epoch_traffic_bytes / status.traffic_cap_bytes;
  getElement("traffic-meter").style.display = status.is_window_extended ? "none" : "";
  setRows("traffic", [
    status.is_window_extended
      ? ["Since the latest epoch", formatBytes(status.epoch_traffic_bytes)]
      : ["This epoch", `${formatBytes(status.epoch_traffic_bytes)} of ${formatBytes(status.traffic_cap_bytes)}`],
    ["Sent", formatBytes(status.sent_bytes)],
    ["Received", formatBytes(status.received_bytes)],
    ["Payload share", formatShare(status.payload_bytes / (status.sent_bytes + status.received_bytes || 1))],
  ]);
  setRows("refusals", listCreditRows(status));
}

function listCreditRows({ credit_refusals: refusals, unknown_credit_epochs: epochs, first_listed_epoch: firstEpoch }) {
  if (firstEpoch === null) return [["Unknown until this node has synced"]];
  const unknown = Object.fromEntries(epochs.map((epoch) => [epoch, "unknown: skipped by a snapshot"]));
  const rows = listRefusalRanges({ ...refusals, ...unknown }).reverse();
  return firstEpoch > 1 ? [...rows, [`before ${firstEpoch}`, "unknown: this node's list starts there"]] : rows;
}

function listRefusalRanges(refusals) {
  const rows = [];
  let firstEpoch;
  for (const [key, reason] of Object.entries(refusals)) {
    const epoch = Number(key);
    if (refusals[epoch - 1] !== reason) firstEpoch = epoch;
    if (refusals[epoch + 1] !== reason) rows.push([firstEpoch < epoch ? `${firstEpoch}–${epoch}` : epoch, reason]);
  }
  return rows;
}

function renderOverview({ checkpoints, membership, era, audits, banned, leaderboard }, status) {
  setRows("chain", checkpoints.map((checkpoint) => [
    checkpoint.epoch,
    createHashLink(checkpoint, 12),
    checkpoint.certificate.signer_count,
    checkpoint.merged_groups.length,
    createWeightsLink(checkpoint),
  ]));
  setRows("membership", [
    ["Registered", membership.registered_count],
    ["Quorum", membership.quorum],
    ["Behind NAT", membership.outbound_only_count],
    ["Missed a heartbeat", membership.absent_count],
    ["Left or removed", membership.account_count - membership.registered_count],
  ]);
  setRows("audits", [
    ["Passed / failed", `${audits.passed_count} / ${audits.alarms.length}`],
    ["Pending / dropped", `${audits.pending_count} / ${audits.dropped_count}`],
  ]);
  setContent("era-note", `since epoch ${era.start_epoch}`);
  setRows("groups", era.groups.map((group, index) => [
    index === status.group ? `${index} (own)` : index,
    `${group.registered_count} of ${group.size}`,
    era.threshold,
  ]));
  const banNote = [`${banned.length} of ${membership.banned_count}, `, createElement("a", { href: "v1/credits" }, "all")];
  setContent("ban-note", ...(membership.banned_count > banned.length ? banNote : []));
  const describeBan = ({ offence, ban_epoch: epoch }) =>
    offence ? `${OFFENCES[offence]}, ${epoch === null ? "in an earlier run" : `epoch ${epoch}`}` : "reason unknown";
  setRows("bans", banned.map((node) => [createNodeLabel(node), describeBan(node)]));
  setRows("leaderboard", leaderboard.map((node) => [
    createNodeLabel(node, node.public_key && node.public_key === status.public_key ? " (this node)" : ""),
    node.rank,
    node.credit,
  ]));
}

async function fetchResponse(path) {
  // A request must not repeat the credentials that the page's own URL may hold.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  throw new Error(error ?? `status ${response.status}`, { cause: response.status });
}

// Without a response, the message is the browser's own.
const describeError = (error) => (error.cause ? error.message : "the node does not answer");

const fetchJson = async (path) => (await fetchResponse(path)).json();

let responseTime = null;

function showStaleWarning(error, status) {
  const age = responseTime ? ` The data below is stale: it is from ${responseTime.toLocaleTimeString()}.` : "";
  const cause = error?.cause ? `The request failed: ${error.message}.` : "The node does not answer.";
  setContent("stale", cause + (status?.stall_reason ? ` Stalled: ${status.stall_reason}.` : "") + age);
}

async function refreshDashboard() {
  const warningTimer = setTimeout(showStaleWarning, STALE_WARNING_MILLISECONDS);
  const [statusResult, overviewResult] = await Promise.allSettled(["v1/status", "v1/overview"].map(fetchJson));
  const [status, overview] = [statusResult.value, overviewResult.value];
  try {
    if (!(status && overview)) throw statusResult.reason ?? overviewResult.reason;
    responseTime = new Date();
    setContent("stale");
    renderStatus(status, overview);
    renderOverview(overview, status);
    // The node evaluates every epoch only while it is polled, so a hidden tab costs it no training time.
    if (!document.hidden) renderLosses(await fetchJson("v1/losses"));
  } catch (error) {
    console.warn(error);
    showStaleWarning(error, status);
  }
  clearTimeout(warningTimer);
  setTimeout(refreshDashboard, POLL_INTERVAL_MILLISECONDS);
}

let lookupEpoch = null;

getElement("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const epoch = (lookupEpoch = getElement("lookup-epoch").valueAsNumber);
  const showResult = (...content) => epoch === lookupEpoch && setContent("lookup-result", `Epoch ${epoch}: `, ...content);
  showResult("waiting for the node");
  try {
    const checkpoint = await fetchJson(`v1/checkpoints/${epoch}`);
    showResult(createHashLink(checkpoint), " · ", createWeightsLink(checkpoint));
  } catch (error) {
    showResult(describeError(error));
  }
});

const downloadNotes = new Map();
const pendingDownloads = new Set();

// Old weights may take minutes to rebuild. A request with an offset after their end has no body, and tells when they are ready.
async function waitForWeights(path) {
  while (true) {
    try {
      return await fetchResponse(`${path}?offset=${MAX_WEIGHTS_OFFSET}`);
    } catch (error) {
      if (error.cause !== 429 && error.name !== "TimeoutError") throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
  }
}

document.addEventListener("click", async (event) => {
  const link = event.target.closest("a[download]");
  if (!link) return;
  event.preventDefault();
  const download = link.cloneNode();
  const name = download.getAttribute("aria-label");
  const showNote = (text) => setContent("download-note", [...downloadNotes.set(name, `${name}: ${text}`).values()].join("\n"));
  if (pendingDownloads.has(name)) return;
  for (const other of downloadNotes.keys()) if (!pendingDownloads.has(other)) downloadNotes.delete(other);
  pendingDownloads.add(name);
  showNote("the node is preparing them");
  try {
    await waitForWeights(download.getAttribute("href"));
    download.click();
    showNote("the download has started");
  } catch (error) {
    showNote(describeError(error));
  }
  pendingDownloads.delete(name);
});

refreshDashboard();
