import assert from "node:assert/strict";
import { createServer } from "node:http";
import test from "node:test";
import { downloadFile, listenOnLoopback, startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

const markup = `<img src=x onerror="alert(1)"><script>alert(2)</script>`;
const markupName = `<img src=x onerror=alert(3)> & "a+b"?#%.html`;
const markupFolder = `<svg onload=alert(4)>/`;
const markupKey = markupFolder + markupName;
const markupBody = `Größe 日本 zebra ${markup}`;

/** @param {string} key @param {string} text @param {object} [attributes] */
function createPut(key, text, attributes) {
  return { put: { key, body: Buffer.from(text).toString("base64"), ...attributes } };
}

test("the console of a dev cluster", testOptions, async (suite) => {
  const workspace = new Workspace(suite);
  const getOutput = workspace.startCommand(["dev", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const { origin } = new URL(consoleUrl);
  const openPage = await startBrowser(suite);

  /** @param {object} request */
  async function commitTransaction(request) {
    const response = await fetch(`${origin}/quire.v1.StoreService/Commit`, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) });
    assert.ok(response.ok, await response.clone().text());
    return (await response.json()).outcome;
  }

  const { version } = await commitTransaction({
    writes: [
      ...Array.from({ length: 130 }, (_, index) => createPut(`acme/inbox/note-${100 + index}.txt`, `budget number ${index}`)),
      createPut("acme/binary", "\0\u0001"),
      createPut("acme/empty", ""),
      createPut("acme/long", "€".repeat(30_000)),
      createPut("acme/../script.js", "window.hasRunObject = true", { content_type: "text/javascript" }),
      createPut("script.js", "window.hasRunObject = true", { content_type: "text/javascript" }),
      createPut("markup.txt", markupBody.replace("zebra", "giraffe"), { content_type: "text/plain" }),
      createPut(markupKey, markupBody, { content_type: "text/html", metadata: { "<b>name</b>": markup } }),
    ],
  });
  workspace.runCommand(["search", "text", "budget", "--min-version", version, "--endpoint", new URL(origin).host]);

  await suite.test("browses folders and pages", async (t) => {
    const page = await openPage(t, `${consoleUrl}#objects`);
    await page.getByRole("link", { name: "acme/" }).click();
    await page.getByRole("link", { name: "inbox/" }).click();
    await page.getByRole("link", { name: "note-100.txt" }).waitFor();
    assert.equal(await page.locator("tbody tr").count(), 100);
    await page.getByRole("button", { name: "Next" }).click();
    await page.getByRole("link", { name: "note-229.txt" }).click();
    assert.equal(await page.locator("pre").textContent(), "budget number 129");
    assert.equal(await page.locator("tbody tr").count(), 30);
    assert.deepEqual(await downloadFile(page), { name: "note-229.txt", text: "budget number 129" });
    await page.getByRole("button", { name: "Previous" }).click();
    await page.getByRole("link", { name: "note-100.txt" }).waitFor();
  });

  await suite.test("Back and a reload keep the page and the previous object", async (t) => {
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/inbox/`);
    await page.getByRole("button", { name: "Next" }).click();
    await page.getByRole("link", { name: "note-228.txt" }).click();
    await page.getByRole("link", { name: "note-229.txt" }).click();
    await page.reload();
    await page.getByText("Page 2").waitFor();
    await page.goBack();
    await page.getByText("budget number 128").waitFor();
    await page.getByText("Page 2").waitFor();

    await page.goto(`${consoleUrl}#search?kind=text&query=budget&scope=`);
    await page.locator(".hits").waitFor();
    await page.getByRole("button", { name: "Next" }).click();
    await page.getByText("Page 2").waitFor();
    const expectedKeys = await page.locator(".hits a").allTextContents();
    await page.locator(".hits a").first().click();
    await page.getByText("Page 1").waitFor();
    await page.goBack();
    await page.getByText("Page 2").waitFor();
    assert.deepEqual(await page.locator(".hits a").allTextContents(), expectedKeys);
    await page.getByRole("button", { name: "Search" }).click();
    await page.getByText("Page 1").waitFor();
  });

  await suite.test("a path pattern without matches suggests one for every folder", async (t) => {
    const page = await openPage(t, `${consoleUrl}#search?kind=path&query=*.txt&scope=acme/`);
    await page.getByRole("link", { name: "**/*.txt" }).click();
    await page.getByText(/^130 objects/).waitFor();
  });

  await suite.test("a listing fits a width of 360 pixels", async (t) => {
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/inbox/`);
    await page.setViewportSize({ width: 360, height: 700 });
    assert.equal(await page.locator(".table-container").evaluate((element) => element.scrollWidth - element.clientWidth), 0);
  });

  await suite.test("formats commands, and advises only on a folder with a queue while no node is slow", async (t) => {
    const page = await openPage(t, `${consoleUrl}#search`);
    const node = { id: "1", endpoint: "host:7400", state: "up", slow_reason: "" };
    const notices = ['key "`a`" is damaged; run `quire scrub`'];
    const folders = Object.entries({ "idle/": 0.1, "queued/": 5 }).map(([prefix, rate]) => ({ prefix, load: { commits_per_second: rate, mean_turn_wait_ms: 900 } }));
    await page.route("**/GetClusterStatus", (route) => route.fulfill({ json: { cluster_id: "mock", leader: "1", nodes: [node], notices } }));
    await page.route("**/GetStatistics", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), folders } }));
    await page.getByRole("link", { name: "Overview" }).click();
    assert.equal(await page.locator(".notice li").textContent(), 'key "`a`" is damaged; run quire scrub');
    const advice = page.getByText("shorten them");
    assert.match((await advice.textContent()) ?? "", /queued\//);
    node.slow_reason = "paused";
    await advice.waitFor({ state: "detached" });
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  await suite.test("previews unusual bodies and keys", async (t) => {
    const page = await openPage(t, consoleUrl);
    const expectedTexts = { "acme/binary": "not UTF-8 text", "acme/empty": "The body is empty", "acme/long": "The first 64 KiB", absent: "not found", "acme/../script.js": "hasRunObject" };
    for (const [key, expected] of Object.entries(expectedTexts)) {
      await page.goto(`${consoleUrl}#objects?${new URLSearchParams({ prefix: "none/", key })}`);
      await page.getByText(expected).first().waitFor();
    }
    await page.getByText("No objects under this prefix").waitFor();
    assert.equal((await downloadFile(page)).name, "script.js");
  });

  await suite.test("searches by text, path and prefix", async (t) => {
    const page = await openPage(t, `${consoleUrl}#search`);
    /** @param {string} kind @param {string} query @param {string | RegExp} expected */
    async function runSearch(kind, query, expected) {
      await page.getByLabel("Query kind").selectOption(kind);
      await page.getByLabel("Query", { exact: true }).fill(query);
      await page.keyboard.press("Enter");
      await page.getByText(expected).waitFor();
    }
    await runSearch("text", "budget", new RegExp(`^130 objects, .* at version ${version}; \\d+ objects? in scope searched by name only$`));
    assert.deepEqual(await page.locator("mark").allTextContents(), Array(25).fill("budget"));
    await page.getByRole("button", { name: "Next" }).click();
    await page.getByText("Page 2").waitFor();
    await runSearch("path", "**/note-12?.txt", /^10 objects/);
    await runSearch("path", "[", "invalid argument");
    await page.getByText("Filters").click();
    await page.getByLabel("Content types").fill("image/*");
    await runSearch("prefix", "acme/inbox/note-12", "No objects match");
    await page.getByLabel("Content types").fill("image/*, text/plain");
    await page.getByLabel("Maximum bytes").fill("1000");
    await page.getByLabel("Modified since").fill("2001-01-01T00:00");
    await page.getByLabel("Order").selectOption("Newest first");
    await runSearch("path", "**/note-12[0-6].txt", /^7 objects/);
    await runSearch("prefix", "absent/", "No objects match");
    await runSearch("prefix", "acme/inbox/note-229", /^1 object,/);
    await page.getByRole("link", { name: "acme/inbox/note-229.txt" }).click();
    await page.getByText("budget number 129").waitFor();
  });

  await suite.test("shows markup in keys, bodies, metadata, snippets and errors as text", async (t) => {
    const page = await openPage(t, `${consoleUrl}#objects`);
    const expectNoInjectedElement = async () => assert.equal(await page.locator("main :is(img, script, svg, b)").count(), 0);
    await page.getByRole("link", { name: markupFolder }).click();
    await page.getByRole("link", { name: markupName }).click();
    assert.equal(await page.locator("pre").textContent(), markupBody);
    assert.deepEqual([await page.locator("dt").last().textContent(), await page.locator("dd").last().textContent()], ["<b>name</b>", markup]);
    await expectNoInjectedElement();
    assert.equal((await downloadFile(page)).text, markupBody);

    await page.goto(`${consoleUrl}#search?query=giraffe`);
    assert.equal(await page.locator("mark").textContent(), "giraffe");
    assert.match((await page.locator(".snippet").textContent()) ?? "", /^Größe 日本 giraffe <img src=x/);
    await expectNoInjectedElement();

    await page.goto(`${consoleUrl}#objects?${new URLSearchParams({ key: "<b>absent</b>" })}`);
    await page.getByRole("alert").getByText("<b>absent</b>").waitFor();
    await expectNoInjectedElement();
  });

  await suite.test("plots the commits from before the page opened, and names the contended folder", async (t) => {
    const snapshot = (await commitTransaction({ writes: [createPut(`${markupFolder}a`, "")] })).version;
    await commitTransaction({ writes: [createPut(`${markupFolder}b`, "")] });
    for (let count = 0; count < 3; count++) {
      assert.equal((await commitTransaction({ snapshot, reads: [{ listing: markupFolder }], writes: [createPut("c", "")] })).reason, "conflict");
    }
    const page = await openPage(t, consoleUrl);
    await page.locator(".contended-name").filter({ hasText: `${markupFolder}3` }).waitFor();
    await waitUntil(() => page.getByLabel("Commit latency").locator("path.purple").getAttribute("d"), "the p99 line has a point");
  });

  await suite.test("lists the index partitions", async (t) => {
    const page = await openPage(t, `${consoleUrl}#indexes`);
    await page.getByRole("row", { name: /following first key to .* versions .* ms .* versions .* ms/ }).waitFor();
  });

  await suite.test("finds one node among 300", async (t) => {
    const page = await openPage(t, `${consoleUrl}#search`);
    const nodes = Array.from({ length: 300 }, (_, index) => ({ id: `${index + 1}`, endpoint: `host-${index + 1}:7400`, zone: `zone-${index % 3}`, state: index === 250 ? "down" : "up" }));
    await page.route("**/GetClusterStatus", (route) => route.fulfill({ json: { cluster_id: "mock", leader: "1", nodes } }));
    await page.getByRole("link", { name: "Overview" }).click();
    await page.getByText("99 of 100 up").waitFor();
    assert.match((await page.getByRole("region", { name: "Nodes" }).locator("tbody tr").first().textContent()) ?? "", /down.*host-251:7400/);
    await page.getByRole("button", { name: "Node 77 at" }).click();
    assert.match((await page.getByRole("region", { name: "Nodes" }).locator("tbody tr").textContent()) ?? "", /host-77:7400/);
    await page.getByLabel("Filter nodes").fill("host-299");
    assert.match((await page.getByRole("region", { name: "Nodes" }).locator("tbody tr").textContent()) ?? "", /host-299:7400/);
  });

  await suite.test("a page of another origin can neither call the cluster nor run an object", async (t) => {
    const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(`<a href="${consoleUrl}">console</a>`));
    const page = await openPage(t, `http://${await listenOnLoopback(server)}/`);
    t.after(() => server.close());
    const results = await page.evaluate(async (target) => {
      const commitUrl = `${target}/quire.v1.StoreService/Commit`;
      const objectUrl = `${target}/v1/objects/script.js`;
      const commit = { method: "POST", body: JSON.stringify({ writes: [{ put: { key: "forged" } }] }) };
      await fetch(commitUrl, { ...commit, mode: "no-cors" }).catch(() => {});
      const attempts = await Promise.allSettled([
        fetch(commitUrl, { ...commit, headers: { "Content-Type": "application/json" } }),
        fetch(`${target}/v1/objects/forged`, { method: "PUT", body: "text" }),
        fetch(objectUrl),
        new Promise((onload, onerror) => document.head.append(Object.assign(document.createElement("script"), { src: objectUrl, onload, onerror }))),
      ]);
      return { statuses: attempts.map(({ status }) => status), hasRunObject: "hasRunObject" in window };
    }, origin);
    assert.deepEqual(results, { statuses: Array(4).fill("rejected"), hasRunObject: false });
    assert.equal((await fetch(`${origin}/v1/objects/forged`)).status, 404);
    await page.getByRole("link", { name: "console" }).click();
    await page.getByText("Healthy").waitFor();
  });

  await suite.test("a stored page is downloaded, not rendered", async (t) => {
    const page = await openPage(t, consoleUrl);
    const objectUrl = `${origin}/v1/objects/?key=${encodeURIComponent(markupKey)}`;
    await Promise.all([page.waitForEvent("download"), page.evaluate((url) => location.assign(url), objectUrl)]);
    assert.equal(page.url(), consoleUrl);
  });

  await suite.test("shows the failure of another node, and then of its own", async (t) => {
    /** @type {{ nodes: { id: number, pid: number }[] }} */
    const { nodes } = JSON.parse(workspace.readFile("data/cluster.json"));
    const page = await openPage(t, consoleUrl);
    await page.getByText("Healthy").waitFor();
    process.kill(nodes[2].pid, "SIGKILL");
    await page.getByRole("button", { name: new RegExp(`^Node ${nodes[2].id} at .*: down$`) }).waitFor();
    await page.getByText("Degraded", { exact: true }).waitFor();
    assert.ok(await page.locator(".messages li").count(), "the page lists no problem");
    process.kill(nodes[0].pid, "SIGKILL");
    await page.getByRole("alert").filter({ hasText: "does not respond" }).getByRole("link").waitFor();
  });
});
