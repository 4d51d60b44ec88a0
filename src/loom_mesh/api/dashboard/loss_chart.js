import { createShape, getElement, setContent } from "./elements.js";

const MARGIN = { left: 58, right: 18, top: 10, bottom: 36 };
const TICK_COUNT = 4;
const MIN_ZOOMED_POINT_COUNT = 8;

// The loss falls so fast at first that later progress is invisible on a scale that includes the start.
function selectVisiblePoints(points) {
  if (getElement("whole-curve").checked) return points;
  const firstEpoch = points.at(-1)?.epoch / 2;
  return points.filter(({ epoch }, index) => epoch >= firstEpoch || index >= points.length - MIN_ZOOMED_POINT_COUNT);
}

export function renderLosses(curve) {
  const { points: allPoints, stride_epochs: strideEpochs, pending_count: pendingCount, error } = curve;
  const points = selectVisiblePoints(allPoints);
  const latest = points.at(-1);
  const notes = [
    curve.first_available_epoch && `this node lacks checkpoints before epoch ${curve.first_available_epoch}`,
    latest && `${latest.loss.toFixed(3)} at epoch ${latest.epoch}`,
    error ?? (pendingCount > 1 && `evaluating ${pendingCount} checkpoints`),
  ];
  setContent("loss-note", notes.filter(Boolean).join("; "));
  if (!latest) return;

  const { width, height } = getElement("loss-chart").getBoundingClientRect();
  const { left, right, top, bottom } = MARGIN;
  const losses = points.map((point) => point.loss);
  const minLoss = Math.min(...losses);
  const lossRange = Math.max(...losses) - minLoss || 1;
  const firstEpoch = points[0].epoch;
  const getX = (epoch) => left + ((width - left - right) * (epoch - firstEpoch)) / (latest.epoch - firstEpoch || 1);
  const getY = (loss) => height - bottom - ((height - top - bottom) * (loss - minLoss)) / lossRange;
  const shapes = [
    createShape("text", { x: (left + width - right) / 2, y: height - 3, "text-anchor": "middle" }, "Epoch"),
    createShape(
      "text",
      { x: -(top + height - bottom) / 2, y: 10, transform: "rotate(-90)", "text-anchor": "middle" },
      "Loss (nats per token)",
    ),
  ];
  for (let tick = 0; tick <= TICK_COUNT; tick++) {
    const loss = minLoss + (lossRange * tick) / TICK_COUNT;
    const epoch = firstEpoch + Math.round(((latest.epoch - firstEpoch) * tick) / TICK_COUNT);
    shapes.push(
      createShape("line", { x1: left, x2: width - right, y1: getY(loss), y2: getY(loss) }),
      createShape("text", { x: left - 6, y: getY(loss) + 4, "text-anchor": "end" }, loss.toPrecision(4)),
      createShape("text", { x: getX(epoch), y: height - bottom + 16, "text-anchor": "middle" }, epoch),
    );
  }
  // No line crosses epochs that have not been evaluated yet.
  const isConnected = (index) => index > 0 && points[index].epoch - points[index - 1].epoch < 2 * strideEpochs;
  const commands = points.map(({ epoch, loss }, index) => `${isConnected(index) ? "L" : "M"}${getX(epoch)},${getY(loss)}`);
  shapes.push(createShape("path", { d: commands.join(" ") }));
  for (const { epoch, loss } of points) {
    const title = createShape("title", {}, `epoch ${epoch}: ${loss.toFixed(4)}`);
    shapes.push(createShape("circle", { cx: getX(epoch), cy: getY(loss), r: 2.5 }, title));
  }
  setContent("loss-chart", ...shapes);
}
