import assert from "node:assert/strict";
import test from "node:test";
import { startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

test("the console lists tenants by size, with their quotas", testOptions, async (t) => {
  const workspace = new Workspace(t);
  const getOutput = workspace.startCommand(["dev", "--nodes", "1", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const endpoint = ["--endpoint", new URL(consoleUrl).host];
  workspace.runCommand(["put", "<b>small/a", "-", ...endpoint], "1");
  workspace.runCommand(["retention", "set", "large/", "1d", ...endpoint]);
  workspace.runCommand(["put", "large/inbox/a", "-", ...endpoint], "x".repeat(77));
  workspace.runCommand(["put", "large/inbox/a", "-", ...endpoint], "12345");
  workspace.runCommand(["quota", "set", "large", "--bytes", "10", ...endpoint]);

  const page = await (await startBrowser(t))(t, `${consoleUrl}#tenants`);
  await page.getByText("50% of 10 B").waitFor();
  await page.getByRole("row").filter({ hasText: "large/" }).getByText("77 B").waitFor();
  assert.deepEqual(await page.locator("tbody a").allTextContents(), ["large/", "<b>small/"]);
  await page.getByRole("link", { name: "large/" }).click();
  await page.getByRole("link", { name: "large/inbox/" }).waitFor();
  await page.getByRole("region", { name: "Total" }).getByText("50% of 10 B").waitFor();

  workspace.runCommand(["put", "other/a", "-", ...endpoint], "x".repeat(23));
  workspace.runCommand(["quota", "set", "", "--all", "--bytes", "100", ...endpoint]);
  workspace.runCommand(["quota", "set", "empty", "--bytes", "20", ...endpoint]);
  workspace.runCommand(["quota", "set", "parent/empty", "--bytes", "30", ...endpoint]);
  await page.getByRole("link", { name: "Tenants", exact: true }).click();
  await page.getByRole("region", { name: "Total" }).getByText("29% of 100 B").waitFor();
  await page.getByRole("row").filter({ hasText: "empty/" }).getByText("0% of 20 B").waitFor();
  await page.getByRole("link", { name: "parent/" }).click();
  await page.getByRole("row").filter({ hasText: "parent/empty/" }).getByText("0% of 30 B").waitFor();
});
