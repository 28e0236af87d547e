// The groups of failed units. The members of a group are fetched when it is opened.
import { createHtml, fetchJson, getElement, setText } from "./dom.js";
import { formatNumber, formatQuantity } from "./format.js";

// Appends the next members of the group to its table.
async function loadMembers(details) {
  const [table, button] = [details.querySelector("table"), details.querySelector("button")];
  const body = table.tBodies[0];
  if (button.disabled) return;
  button.disabled = true;
  try {
    const firstUnit = body.rows.length === 0 ? 0 : Number(body.lastChild.firstChild.textContent) + 1;
    const page = await fetchJson(`failed_units.json?group=${details.dataset.unit}&first_unit=${firstUnit}`);
    const createCells = (tag, texts) => createHtml("tr", {}, ...texts.map((text) => createHtml(tag, {}, text)));
    table.tHead.replaceChildren(createCells("th", ["Unit", ...page.column_names, "Last host", "Message"]));
    body.append(...page.units.map((unit) => createCells("td", [unit.unit_id, ...unit.cells, unit.host, unit.message])));
    button.hidden = page.remaining_count === 0;
    button.textContent = `Show more (${formatNumber(page.remaining_count)} left)`;
  } catch (error) {
    button.hidden = false;
    button.textContent = `Try again (${error.message})`;
  }
  button.disabled = false;
}

function createGroup(group) {
  const button = createHtml("button", { hidden: "" });
  const details = createHtml(
    "details",
    { "data-unit": group.unit_id },
    createHtml("summary", {}, createHtml("b", {}), " ", group.message.split("\n")[0]),
    createHtml("pre", {}, `Unit ${group.unit_id}: ${group.message}`),
    createHtml("div", { class: "members" }, createHtml("table", {}, createHtml("thead", {}), createHtml("tbody", {}))),
    button,
  );
  button.addEventListener("click", () => loadMembers(details));
  details.addEventListener("toggle", () => {
    details.querySelector("tbody").replaceChildren();
    if (details.open) loadMembers(details);
  });
  return details;
}

// A group's element is kept, so that it stays open and scrolled while the group grows.
function renderGroups({ groups, group_count: groupCount }) {
  setText(
    "failure-note",
    groupCount === 0 ? "none"
      : groupCount === groups.length ? "grouped by message"
      : `the ${groups.length} largest of ${formatNumber(groupCount)} groups; “metacomm failures --json” lists all`,
  );
  const list = getElement("failures");
  const oldElements = new Map([...list.children].map((details) => [Number(details.dataset.unit), details]));
  const elements = groups.map((group) => {
    const details = oldElements.get(group.unit_id) ?? createGroup(group);
    const count = details.querySelector("summary b");
    const countText = formatQuantity(group.count, "unit");
    if (count.textContent !== countText && details.open) details.dispatchEvent(new Event("toggle"));
    count.textContent = countText;
    return details;
  });
  if (elements.length !== list.children.length || elements.some((details, index) => details !== list.children[index])) {
    list.replaceChildren(...elements);
  }
}

let isFetching = false;

// Reading a large log is slow, so the rest of the page does not wait for this.
export async function refreshFailures(failedCount) {
  if (isFetching) return;
  isFetching = true;
  try {
    renderGroups(failedCount > 0 ? await fetchJson("failures.json") : { groups: [], group_count: 0 });
  } catch (error) {
    setText("failure-note", `cannot be read: ${error.message}`);
  }
  isFetching = false;
}
