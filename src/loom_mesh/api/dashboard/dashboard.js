// Names come from peers. Every value enters the document as a text node, never as markup.

const POLL_INTERVAL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 15000;
const CHART_MARGIN = { left: 40, right: 18, top: 10, bottom: 22 };
const TICK_COUNT = 4;

const getElement = (id) => document.getElementById(id);

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Unchanged content is left alone, so that a poll keeps the user's selection and focus.
function setContent(id, ...children) {
  const element = getElement(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

function setRows(id, rows) {
  const createRow = (cells) => createElement("tr", ...cells.map((cell) => createElement("td", cell)));
  setContent(id, ...(rows.length ? rows : [["None"]]).map(createRow));
}

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

function listAlerts(status) {
  const alerts = status.audit_alarm_epochs.map((epoch) => `Audit alarm: a merged update of epoch ${epoch} failed replay.`);
  if (status.stall_reason) alerts.push(`Stalled: ${status.stall_reason}`);
  if (!status.is_caught_up) {
    const eta = status.sync_eta_seconds === null ? "" : `, about ${Math.ceil(status.sync_eta_seconds)} s left`;
    alerts.push(`This node is syncing${eta}. The mesh may have finalized later epochs.`);
  }
  return alerts;
}

function renderStatus(status, overview) {
  setContent("run-name", overview.run_name);
  setContent("node-name", status.name);
  setContent("run-summary", `${overview.parameter_count.toLocaleString("en")} parameters · run ${status.run_id.slice(0, 12)}`);
  setContent("alerts", ...listAlerts(status).map((text) => createElement("li", text)));
  const summary = [
    ["Phase", status.phase],
    ["Finalized epoch", status.finalized_epoch + (overview.final_epoch ? ` of ${overview.final_epoch}` : "")],
    ["Votes held / needed", `${status.votes_held} / ${status.votes_needed}`],
    ["Updates credited to this node", status.credit],
  ];
  const createItem = ([term, value]) => createElement("div", createElement("dt", term), createElement("dd", value));
  setContent("summary", ...summary.map(createItem));
  getElement("traffic-meter").value = status.epoch_traffic_bytes / status.traffic_cap_bytes;
  setRows("traffic", [
    ["This epoch", `${formatBytes(status.epoch_traffic_bytes)} of ${formatBytes(status.traffic_cap_bytes)}`],
    ["Sent", formatBytes(status.sent_bytes)],
    ["Received", formatBytes(status.received_bytes)],
    ["Payload share", `${Math.round((100 * status.payload_bytes) / (status.sent_bytes + status.received_bytes || 1))}%`],
  ]);
  setRows("refusals", Object.entries(status.credit_refusals).reverse());
}

function renderOverview({ checkpoints, membership, era, audits, banned, leaderboard }, status) {
  const createLink = ({ epoch, hash }) =>
    Object.assign(createElement("a", hash.slice(0, 12)), { href: `v1/checkpoints/${epoch}` });
  setRows("chain", checkpoints.map((checkpoint) => [
    checkpoint.epoch,
    createLink(checkpoint),
    checkpoint.certificate.view,
    checkpoint.certificate.signer_count,
    `${checkpoint.merged_groups.length} of ${era.groups.length}`,
  ]));
  setRows("membership", [
    ["Registered", membership.registered_count],
    ["Quorum", membership.quorum],
    ["Outbound-only", membership.outbound_only_count],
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
  setContent("ban-note", membership.banned_count > banned.length ? `${banned.length} of ${membership.banned_count}` : "");
  setRows("bans", banned.map((node) => [node.name, `node ${node.node_id}`]));
  setRows("leaderboard", leaderboard.map((node) => [node.name, node.node_id, node.credit]));
}

function renderLosses({ points, pending_count: pendingCount, error }) {
  const latest = points.at(-1);
  const notes = [
    latest && `${latest.loss.toFixed(3)} at epoch ${latest.epoch}`,
    error ?? (pendingCount > 1 && `evaluating ${pendingCount} checkpoints`),
  ];
  setContent("loss-note", notes.filter(Boolean).join("; "));
  if (!latest) return;

  const { width, height } = getElement("loss-chart").getBoundingClientRect();
  const { left, right, top, bottom } = CHART_MARGIN;
  const losses = points.map((point) => point.loss);
  const minLoss = Math.min(...losses);
  const lossRange = Math.max(...losses) - minLoss || 1;
  const getX = (epoch) => left + ((width - left - right) * epoch) / (latest.epoch || 1);
  const getY = (loss) => height - bottom - ((height - top - bottom) * (loss - minLoss)) / lossRange;
  const shapes = [];
  for (let tick = 0; tick <= TICK_COUNT; tick++) {
    const loss = minLoss + (lossRange * tick) / TICK_COUNT;
    const epoch = Math.round((latest.epoch * tick) / TICK_COUNT);
    shapes.push(
      createShape("line", { x1: left, x2: width - right, y1: getY(loss), y2: getY(loss) }),
      createShape("text", { x: left - 6, y: getY(loss) + 4, "text-anchor": "end" }, loss.toFixed(2)),
      createShape("text", { x: getX(epoch), y: height - 5, "text-anchor": "middle" }, epoch),
    );
  }
  shapes.push(createShape("polyline", { points: points.map(({ epoch, loss }) => [getX(epoch), getY(loss)]).join(" ") }));
  for (const { epoch, loss } of points) {
    const title = createShape("title", {}, `epoch ${epoch}: ${loss.toFixed(4)}`);
    shapes.push(createShape("circle", { cx: getX(epoch), cy: getY(loss), r: 2.5 }, title));
  }
  setContent("loss-chart", ...shapes);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}

async function refreshDashboard() {
  try {
    const [status, overview] = await Promise.all(["v1/status", "v1/overview"].map(fetchJson));
    renderStatus(status, overview);
    renderOverview(overview, status);
    // The node evaluates checkpoints only while it is polled, so a hidden tab costs it no training time.
    if (!document.hidden) renderLosses(await fetchJson("v1/losses"));
  } catch (error) {
    setContent("alerts", createElement("li", `The node does not answer (${error.message}). The data below is stale.`));
  }
  setTimeout(refreshDashboard, POLL_INTERVAL_MILLISECONDS);
}

refreshDashboard();
