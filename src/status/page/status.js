// Polls the server, and renders the header and the counts.
import { renderCharts } from "./charts.js";
import { createHtml, fetchJson, getElement, setNotice, setText } from "./dom.js";
import { refreshFailures } from "./failures.js";
import { UNKNOWN, formatDuration, formatNumber, formatQuantity, formatSize, formatTime } from "./format.js";
import { renderNetwork } from "./network.js";
import { renderRunningUnits, renderSites, renderStages } from "./sites.js";

const REFRESH_INTERVAL_MS = 1000;
// Data that has not been replaced for this long is marked as old, also while a request is still waiting.
const MAX_DATA_AGE_SECONDS = 5;

// The latest answer of the server, with its time on this browser's clock.
let latest = null;
let connectionError = "";

function hasOnlySummariesLeft({ stages }) {
  return stages.some((stage) => stage.summaries.length > 0) &&
    stages.every((stage) => stage.waiting_count + stage.ready_count + stage.running_count === 0);
}

function describeSummaryTransfer(status) {
  if (status.state !== "running" || !hasOnlySummariesLeft(status)) return "";
  const sumCounts = (key) => status.stages.flatMap((stage) => stage.summaries).reduce((sum, summary) => sum + summary[key], 0);
  return `All rows have ended. The summaries have ${formatNumber(sumCounts("at_master_count"))} of ${formatQuantity(sumCounts("committed_count"), "result")} so far.`;
}

function describeQuarantine({ quarantined_workers: workers, ended_at: endTime }) {
  if (workers.length === 0 || endTime !== null) return "";
  const [{ rank, host, reason }] = workers;
  return `Quarantined after repeated failures: ${formatQuantity(workers.length, "worker")}. Rank ${rank} on ${host}: ${reason}`;
}

function renderHeader(status, isOld) {
  // The state of a run that has ended was true at least until the next run.
  const state = isOld && status.ended_at === null ? "unknown" : status.state;
  const percentage = Math.floor((100 * status.saved_count) / Math.max(status.unit_count, 1));
  document.title = `${status.mode === "mpi" ? "" : `${percentage}% `}${state} · metacomm`;
  getElement("state").className = `badge ${state}`;
  setText("state", state);
  setText("directory", status.output_directory);
  setText("master", status.master_host && status.ended_at === null ? `master on ${status.master_host}` : "");
  const mpiNote = status.mode === "mpi" ? "This is an MPI job. Only an ensemble reports units, rates and links." : "";
  setNotice("message", (status.message !== status.state && status.message) || describeSummaryTransfer(status) || mpiNote);
  const warnings = [status.disk_warning, ...status.warnings, describeQuarantine(status)].filter(Boolean);
  getElement("warnings").replaceChildren(...warnings.map((text) => createHtml("p", { class: "notice" }, text)));
}

function renderProgress(status) {
  const getPercentage = (count) => (100 * count) / Math.max(status.unit_count, 1);
  const hasEnded = status.ended_at !== null;
  const hasRate = status.is_current && !hasEnded && status.state !== "stalled";
  const texts = {
    saved: formatNumber(status.saved_count),
    total: `of ${formatNumber(status.unit_count)} (${Math.floor(getPercentage(status.saved_count))}%, ${formatSize(status.saved_bytes)})`,
    rate: hasRate ? formatNumber(status.rate) : UNKNOWN,
    eta: hasRate && status.state === "running" && status.eta_seconds !== null && !hasOnlySummariesLeft(status)
      ? formatDuration(status.eta_seconds) : UNKNOWN,
    "end-time": hasEnded ? formatTime(status.ended_at) : "",
    duration: hasEnded && status.started_at !== null ? formatDuration(status.ended_at - status.started_at) : UNKNOWN,
    failed: formatNumber(status.failed_count),
    deaths: formatNumber(status.worker_death_count),
    reissues: formatNumber(status.reissue_count),
    duplicates: formatNumber(status.duplicate_count),
  };
  for (const [id, text] of Object.entries(texts)) setText(id, text);
  for (const element of document.querySelectorAll("[data-has-ended]")) element.hidden = element.dataset.hasEnded !== `${hasEnded}`;
  getElement("failed").className = status.failed_count > 0 ? "failed" : "";
  getElement("bar").ariaValueNow = Math.floor(getPercentage(status.saved_count + status.failed_count));
  getElement("saved-bar").style.width = `${getPercentage(status.saved_count)}%`;
  getElement("failed-bar").style.width = `${getPercentage(status.failed_count)}%`;
}

function renderPage() {
  const now = Date.now() / 1000;
  const isOld = connectionError !== "" || (latest !== null && now - latest.time > MAX_DATA_AGE_SECONDS);
  const age = latest ? ` Its data is from ${formatTime(latest.time)}, ${formatDuration(Math.max(now - latest.time, 1))} ago.` : "";
  const cause = connectionError || "the server does not answer";
  setNotice("connection-error", isOld ? `This page is out of date, because the status cannot be read (${cause}).${age}` : "");
  if (latest === null) return;
  const status = { ...latest.status, is_current: latest.status.is_current && !isOld };
  const main = document.querySelector("main");
  main.classList.toggle("old", isOld);
  main.hidden = status.mode === "mpi";
  renderHeader(status, isOld);
  renderProgress(status);
  renderStages(status);
  renderSites(status);
  renderNetwork(status);
  renderCharts(status, latest.history);
  renderRunningUnits(status);
}

async function pollServer() {
  try {
    const [status, history] = await Promise.all([fetchJson("status.json"), fetchJson("history.json")]);
    latest = { status, history, time: Date.now() / 1000 };
    connectionError = "";
    refreshFailures(status.failed_count);
  } catch (error) {
    connectionError = error.message.trim();
  }
  setTimeout(pollServer, REFRESH_INTERVAL_MS);
  renderPage();
}

getElement("metrics").search = location.search;
getElement("shows-all-links").addEventListener("change", renderPage);
addEventListener("resize", renderPage);
setInterval(() => latest && Date.now() / 1000 - latest.time > MAX_DATA_AGE_SECONDS && renderPage(), REFRESH_INTERVAL_MS);
pollServer();
