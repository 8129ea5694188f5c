// A service that uses only the published .proto files. It mints an item and some money, trades them, and
// shows that a repeated request applies once. docs/sdk.md has the rules that it follows.
//
//   npm ci && npm start PATH_OF_SERVICE_CREDENTIALS
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import type { ProtoGrpcType } from "./generated/ledger";
import type { Request } from "./generated/meridian/v1/Request";
import type { Response__Output as Response } from "./generated/meridian/v1/Response";
import type { Transaction } from "./generated/meridian/v1/Transaction";

interface Credentials {
  addresses: string[];
  cluster_id: string;
  ca_certificate: string;
  token: string;
}

const MAX_ATTEMPT_COUNT = 10;
const ATTEMPT_TIMEOUT_MS = 2000;
const NO_RESULT_CODES = ["CODE_UNAVAILABLE", "CODE_OVERLOADED", "CODE_NO_QUORUM", "CODE_DEADLINE_EXCEEDED"];

if (process.argv.length !== 3) {
  throw new Error("usage: npm start PATH_OF_SERVICE_CREDENTIALS");
}
const credentials: Credentials = JSON.parse(readFileSync(process.argv[2], "utf8"));

// 64-bit values stay strings, because a JavaScript number is exact only up to 2^53.
const definition = loadSync("meridian/v1/ledger.proto", { includeDirs: ["../../api"], keepCase: true, longs: String, enums: String });
const { Ledger } = (grpc.loadPackageDefinition(definition) as unknown as ProtoGrpcType).meridian.v1;
const nodes = credentials.addresses.map(
  (address) =>
    new Ledger(address, grpc.credentials.createSsl(Buffer.from(credentials.ca_certificate)), {
      "grpc.ssl_target_name_override": `${credentials.cluster_id}.meridian`,
      "grpc.enable_http_proxy": 0,
    }),
);
const metadata = new grpc.Metadata();
metadata.set("authorization", `Bearer ${credentials.token}`);

/** Returns a UUIDv7. */
function createRequestId(): Buffer {
  const id = randomBytes(16);
  id.writeUIntBE(Date.now(), 0, 6);
  id[6] = 0x70 | (id[6] & 0x0f);
  id[8] = 0x80 | (id[8] & 0x3f);
  return id;
}

function sendAttempt(attempt: number, request: Request): Promise<Response | grpc.ServiceError> {
  const options = { deadline: Date.now() + ATTEMPT_TIMEOUT_MS };
  return new Promise((resolve) => nodes[attempt % nodes.length].call(request, metadata, options, (error, response) => resolve(error ?? response!)));
}

/** Repeats the same request on one node after another until it has a result. */
async function callLedger(request: Request): Promise<Response> {
  let cause = "";
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const response = await sendAttempt(attempt, request);
    let retryAfterMs = 0;
    if (response instanceof Error) {
      cause = response.message;
    } else if (NO_RESULT_CODES.includes(response.error?.code ?? "")) {
      cause = response.error?.message ?? "";
      retryAfterMs = response.error?.retry_after_ms ?? 0;
    } else {
      return response;
    }
    await sleep(Math.max(retryAfterMs, Math.min(1000, 10 << attempt)) * (1 + Math.random() / 2));
  }
  throw new Error(`outcome unknown after ${MAX_ATTEMPT_COUNT} attempts: ${cause}`);
}

function createAction(actor: string, transaction: Transaction): Request {
  return { action: { actor, request_id: createRequestId(), transaction } };
}

async function commitAction(request: Request) {
  const { action, error } = await callLedger(request);
  if (!action) {
    throw new Error(`${error?.code}: ${error?.message}`);
  }
  return action;
}

const [seller, buyer, price] = ["3001", "3002", "9007199254740993"];
const grant = await commitAction(
  createAction(seller, {
    kind: "grant",
    operations: [{ mint_item: { account: seller, type: 587, quantity: 1 } }, { mint_money: { account: buyer, currency: 1, amount: price } }],
  }),
);
const itemId = grant.created_item_ids![0];
const trade = createAction(buyer, {
  kind: "trade",
  preconditions: [{ item: { account: seller, item_id: itemId, version: 1, contents_version: 1 } }],
  operations: [
    { move_item: { account: seller, item_id: itemId, to_account: buyer } },
    { pay: { account: buyer, to_account: seller, currency: 1, amount: price } },
  ],
});
const [first, repeated] = [await commitAction(trade), await commitAction(trade)];
if (first.transaction_id !== repeated.transaction_id) {
  throw new Error(`the repeated trade is transaction ${repeated.transaction_id}, expected ${first.transaction_id}`);
}
const { read } = await callLedger({ read: { accounts: [{ account: seller, wallets: true }] } });
console.log(`traded item ${itemId} in transaction ${first.transaction_id}; the seller has ${read?.accounts?.[0].wallets?.[0].balance}`);
nodes.forEach((node) => node.close());
// close() leaves a socket open if its TLS handshake is pending, as with a paused node. Exit once stdout is flushed.
process.stdout.write("", () => process.exit());
