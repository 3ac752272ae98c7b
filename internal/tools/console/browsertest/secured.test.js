import assert from "node:assert/strict";
import test from "node:test";
import { downloadFile, findFreeAddress, startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

test("the console of a cluster with a key", testOptions, async (suite) => {
  const workspace = new Workspace(suite);
  const address = await findFreeAddress();
  workspace.runCommand(["cluster", "keygen", "cluster.key"]);
  workspace.startCommand(["server", "--data-dir", "data", "--listen", address, "--cluster-key", "cluster.key"]);
  /** @param {string[]} commandArguments @param {string} [input] */
  const runAsRoot = (commandArguments, input) => JSON.parse(workspace.runCommand([...commandArguments, "--json", "--endpoint", address, "--cluster-key", "cluster.key"], input));
  await waitUntil(() => runAsRoot(["cluster", "init"]), "the cluster is initialized");
  const { version } = runAsRoot(["put", "acme/a.html", "-"], "<p>first</p>");
  const openPage = await startBrowser(suite);

  /** @param {import("node:test").TestContext} t @param {string} token */
  async function signIn(t, token) {
    const page = await openPage(t, `https://${address}/console`);
    /** @type {string[]} */
    const urls = [];
    page.on("request", (request) => urls.push(request.url()));
    page.on("framenavigated", (frame) => urls.push(frame.url()));
    t.after(() => assert.deepEqual(urls.filter((url) => decodeURIComponent(url).includes(token)), []));
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    return page;
  }

  await suite.test("refuses a wrong token", async (t) => {
    const page = await signIn(t, "wrong-token");
    await page.getByRole("alert").getByText("refused the token").waitFor();
  });

  await suite.test("keeps the token across a reload, until signing out", async (t) => {
    const page = await signIn(t, workspace.readFile("cluster.token").trim());
    await page.getByText("Healthy").waitFor();
    await page.reload();
    await page.getByText("Healthy").waitFor();
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Token").waitFor();
    assert.deepEqual(await page.evaluate(() => [...Object.values(sessionStorage), ...Object.values(localStorage)].filter(Boolean)), []);
  });

  await suite.test("a token with a prefix reads only that prefix, until it is revoked", async (t) => {
    const token = runAsRoot(["token", "create", "--prefix", "acme/", "--read-only"]);
    runAsRoot(["quota", "set", "acme/", "--objects", "4"]);
    const page = await signIn(t, token.secret);
    await page.getByRole("link", { name: "a.html" }).waitFor();
    await page.getByLabel("Prefix").fill("other/");
    await page.keyboard.press("Enter");
    await page.getByRole("alert").getByText("outside the token's prefix").waitFor();
    await page.getByRole("link", { name: "Overview" }).click();
    await page.getByRole("alert").getByText("permission denied").waitFor();
    await page.getByRole("link", { name: "Tenants" }).click();
    await page.getByText("25% of 4").waitFor();
    await page.getByRole("link", { name: "Objects" }).click();
    await page.getByRole("link", { name: "a.html" }).click();
    assert.deepEqual(await downloadFile(page), { name: "a.html", text: "<p>first</p>" });
    runAsRoot(["token", "revoke", token.access_key_id]);
    await waitUntil(async () => {
      await page.reload({ waitUntil: "networkidle" });
      return page.getByLabel("Token").isVisible();
    }, "the page asks for a token");
    assert.equal(new URL(page.url()).hash, "");
  });

  await suite.test("the next token does not get the route of the last one", async (t) => {
    const [first, second] = ["acme/", "globex/"].map((prefix) => runAsRoot(["token", "create", "--prefix", prefix, "--read-only", "--separate"]));
    runAsRoot(["put", "globex/b.txt", "-"], "second");
    const page = await signIn(t, first.secret);
    await page.getByRole("link", { name: "a.html" }).click();
    assert.match(page.url(), /a\.html/);
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Token").fill(second.secret);
    await page.keyboard.press("Enter");
    await page.getByRole("link", { name: "b.txt" }).waitFor();
    assert.doesNotMatch(page.url() + (await page.content()), /acme|a\.html/);
  });

  await suite.test("a token without the right read sees conflicts without their names", async (t) => {
    runAsRoot(["put", "acme/a.html", "-"], "<p>second</p>");
    assert.throws(() => runAsRoot(["txn"], JSON.stringify({ snapshot: version, reads: [{ key: "acme/a.html" }], writes: [{ op: "delete", key: "acme/a.html" }] })));
    const page = await signIn(t, runAsRoot(["token", "create", "--no-objects", "--allow", "status"]).secret);
    await page.getByText("Hidden: the token lacks the right read").waitFor();
  });
});
