// Upload a file, read it back and delete it, with Node.js 18 or later and no packages.
//
//   HAYSTORE_URL=http://127.0.0.1:9000 HAYSTORE_TOKEN=... node examples/example.mjs cat.jpg image/jpeg
import assert from "node:assert";
import { createHash, randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";

const objectsUrl = `${process.env.HAYSTORE_URL}/v1/objects`;
const authorization = { Authorization: `Bearer ${process.env.HAYSTORE_TOKEN}` };
const maxAttempts = 5;

// Returns a 2xx response. Retries 429 and 503 after their Retry-After, and failed connections after 1 s.
async function sendRequest(method, url, headers = {}, body = undefined) {
  for (let attempt = 1; ; attempt++) {
    let response;
    try {
      response = await fetch(url, { method, headers, body, signal: AbortSignal.timeout(30_000) });
    } catch (error) {
      // A load balancer that refuses an upload may reset its connection.
      if (attempt === maxAttempts) throw error;
      await setTimeout(1000);
      continue;
    }
    if (response.ok) return response;
    const message = await response.text();
    if (![429, 503].includes(response.status) || attempt === maxAttempts) {
      throw new Error(`${method} failed with status ${response.status}: ${message}`);
    }
    await setTimeout(1000 * Number(response.headers.get("Retry-After") ?? 1));
  }
}

const [path, contentType = "application/octet-stream"] = process.argv.slice(2);
const content = await readFile(path);
const uploadHeaders = {
  ...authorization,
  "Content-Type": contentType,
  // Optional; verified before the acknowledgement.
  "Content-Digest": `sha-256=:${createHash("sha256").update(content).digest("base64")}:`,
  "Idempotency-Key": randomUUID(), // a retry stores no second object
};
const { id } = await (await sendRequest("POST", objectsUrl, uploadHeaders, content)).json();
console.log("uploaded", id);

const response = await sendRequest("GET", `${objectsUrl}/${id}`, authorization); // for a public tenant, the ID alone suffices
const downloaded = Buffer.from(await response.arrayBuffer());
assert(downloaded.equals(content));
console.log("read", downloaded.length, "bytes");

await sendRequest("DELETE", `${objectsUrl}/${id}`, authorization);
console.log("deleted");
