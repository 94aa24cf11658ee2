// Keeps the page fresh: fetches the view that the server renders, and changes only what differs,
// so that a selection or a tooltip survives.
"use strict";

const everyMs = 2000;
const lateMs = 3000; // the console answers sooner, even if the cluster does not
const patienceMs = 20000;

function patch(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((want, i) => {
    const have = old.childNodes[i];
    if (!have) return old.append(want);
    if (have.isEqualNode(want)) return;
    if (have.nodeName !== want.nodeName || have.nodeType !== Node.ELEMENT_NODE) return have.replaceWith(want);
    for (const name of have.getAttributeNames()) if (!want.hasAttribute(name)) have.removeAttribute(name);
    for (const { name, value } of want.attributes) have.setAttribute(name, value);
    patch(have, want);
  });
}

async function refresh() {
  const answer = await fetch("/view", { signal: AbortSignal.timeout(patienceMs) });
  if (answer.status === 401) return location.reload();
  if (!answer.ok) throw new Error(answer.statusText);
  const fresh = document.createElement("template");
  fresh.innerHTML = await answer.text();
  patch(document.querySelector("main"), fresh.content);
}

async function keepFresh() {
  // Each view polls every node, so a tab that nobody sees asks for none.
  if (!document.hidden) {
    const late = setTimeout(() => document.querySelector("main").classList.add("stale"), lateMs);
    const online = await refresh().then(() => true, () => false);
    clearTimeout(late);
    document.getElementById("offline").hidden = online;
    document.querySelector("main").classList.toggle("stale", !online);
  }
  setTimeout(keepFresh, everyMs);
}

// A tab that comes back shows the view from when it was left, until the next one arrives.
document.addEventListener("visibilitychange", () => document.querySelector("main").classList.add("stale"));

setTimeout(keepFresh, everyMs);
