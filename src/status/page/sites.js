// The tables of the sites, of a study's stages, and of the running units.
import { createBadge, createHtml, createRow, createSwatch, getElement, setNotice, setText } from "./dom.js";
import { UNKNOWN, formatDuration, formatNumber, formatSize, formatTime } from "./format.js";

const MAX_LISTED_CLASS_COUNT = 4;

function describeOutage(site) {
  return `Site ${site.name} has been unreachable since ${formatTime(site.last_contact_at)} ` +
    `(${formatDuration(site.last_contact_seconds)}). Unless its hosts are down too, it keeps computing the units ` +
    "that it has, and holds their results until it is back. Its values in italics are from that time.";
}

function describeTransfer(site) {
  return `Site ${site.name} has received ${formatSize(site.received_shared_input_bytes)} of ` +
    `${formatSize(site.shared_input_bytes)} of shared inputs. It starts computing when it has them all.`;
}

function describeStore({ store_bytes: size, store_capacity_bytes: capacity, store_refused_field: refusedField }) {
  if (capacity === null) return [];
  return [`store ${formatSize(size)} of ${formatSize(capacity)}${refusedField && `, with no room for ${refusedField}`}`];
}

function describeResources({ resources: use, waiting_classes: waitingClasses }) {
  if (!use?.host_count) return [];
  return [
    `${formatNumber(use.used_core_count)} of ${formatNumber(use.core_count)} cores`,
    `${formatSize(use.used_memory_bytes)} of ${formatSize(use.memory_bytes)} of memory`,
    ...use.gpu_count ? [`${formatNumber(use.used_gpu_count)} of ${formatNumber(use.gpu_count)} GPUs`] : [],
    ...waitingClasses.slice(0, MAX_LISTED_CLASS_COUNT).map(({ unit_count: count, needs, reason }) =>
      `${count === 1 ? "1 member" : `${formatNumber(count)} members`} with ${needs} ${count === 1 ? "waits" : "wait"} ${reason}`),
  ];
}

function renderSiteUse(status) {
  const lines = status.sites.flatMap((site) => {
    const isLive = status.is_current && status.ended_at === null && site.state === "connected";
    const parts = [...describeStore(site), ...isLive ? describeResources(site) : []];
    return parts.length ? [`${site.name}: ${parts.join(" · ")}`] : [];
  });
  getElement("site-use").replaceChildren(...lines.map((text) => createHtml("p", { class: "detail" }, text)));
}

function createSiteRow(site, index, status) {
  const isStale = site.state === "unreachable" || !status.is_current;
  const markReported = (text) => createHtml("span", isStale ? { class: "stale", title: "As last reported" } : {}, text);
  const role = [site.name === status.master_site && "master", !site.abi.includes("=") && site.abi].filter(Boolean);
  return createRow("sites", { class: `site ${site.state}`, "data-name": site.name }, [
    createHtml("span", { class: "name" }, createSwatch(index), site.name, " ", createHtml("small", {}, role.join(" · "))),
    status.is_current || site.state !== "connected" ? createBadge(site.state) : createBadge("unknown"),
    ...[site.worker_count, site.running_count, site.queued_count].map(formatNumber).map(markReported),
    formatNumber(site.saved_count),
    site.state === "connected" && status.is_current ? formatNumber(site.rate) : UNKNOWN,
    markReported(site.mean_unit_seconds ? formatDuration(site.mean_unit_seconds) : UNKNOWN),
    markReported(formatSize(site.backlog_bytes)),
  ]);
}

export function renderSites(status) {
  getElement("sites").replaceChildren(...status.sites.map((site, index) => createSiteRow(site, index, status)));
  renderSiteUse(status);
  const notices = [
    ...status.sites.filter((site) => site.state === "unreachable").map(describeOutage),
    ...status.sites.filter((site) => site.received_shared_input_bytes < site.shared_input_bytes).map(describeTransfer),
  ];
  getElement("outages").replaceChildren(...notices.map((text) => createHtml("p", { class: "notice" }, text)));
  const formatWorkerTime = ({ worker_seconds: seconds }) =>
    ["saved", "discarded", "idle"].map((kind) => `${seconds[kind] < 0.05 ? "0 s" : formatDuration(seconds[kind])} ${kind}`).join(", ");
  const siteTimes = status.sites.length > 1 ? status.sites.map((site) => ` · ${site.name}: ${formatWorkerTime(site)}`) : [];
  setText("worker-time", `Worker time: ${formatWorkerTime(status)}${siteTimes.join("")}`);
  const formatHosts = (hosts) => hosts.join(", ") || "none";
  setText(
    "hosts",
    `Quarantined hosts: ${formatHosts(status.quarantined_hosts)} · Excluded hosts: ${formatHosts(status.excluded_hosts)}` +
      ` · Conversions refused: ${formatNumber(status.conversion_refusal_count)} · Revision: ${status.revision}`,
  );
  const { is_available: isAvailable, reason, holders } = status.takeover;
  const copies = holders.map(({ host, role }) => `${host || "the output directory"} (${role})`).join(", ");
  const takeover = `Takeover is ${isAvailable ? "available" : `not available: ${reason}`}${copies && ` · Copies of the log: ${copies}`}`;
  setNotice("takeover", status.ended_at === null ? takeover : "");
}

export function renderStages({ stages, ended_at: endedAt }) {
  const states = ["waiting", "ready", "running", "provisional", "saved", "failed", "skipped", "blocked"];
  getElement("stage-details").hidden = stages.length === 0;
  getElement("stages").replaceChildren(...stages.map((stage) => createRow("stages", {}, [
    stage.name,
    ...states.map((state) => formatNumber(stage[`${state}_count`])),
    endedAt === null && stage.eta_seconds ? formatDuration(stage.eta_seconds) : UNKNOWN,
    endedAt === null ? stage.waits_for : "",
  ])));
}

export function renderRunningUnits({ running_units: units, running_count: count }) {
  getElement("running-details").hidden = units.length === 0;
  setText("running-note", count > units.length ? `of ${formatNumber(count)}; “metacomm status --running” lists more` : "");
  getElement("running").replaceChildren(...units.map((unit) =>
    createRow("running", {}, [`${unit.stage} ${unit.unit_id}`.trim(), unit.site, unit.host, formatDuration(unit.age_seconds)])));
}
