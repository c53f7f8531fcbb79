import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { parseArgs } from "node:util";
import { parseGenesis } from "./codec.js";
import { parseEpochs } from "./epochs.js";
import { verifyRecord } from "./record.js";
import { RuleViolation } from "./rules.js";

/**
 * Returns the record in a record file or in a gateway response.
 *
 * @param {string} path
 */
function readRecord(path) {
  const file = readFileSync(path);
  const text = new TextDecoder().decode(file);
  if (!text.trimStart().startsWith("{")) return file;
  const record = JSON.parse(text).receipt?.record;
  if (typeof record !== "string") throw new Error(`${path} has no receipt.record`);
  return Buffer.from(record, "base64");
}

try {
  const { values: options, positionals: paths } = parseArgs({
    options: { "allow-unendorsed": { type: "boolean" } },
    allowPositionals: true,
  });
  if (paths.length < 2 || paths.length > 3)
    throw new Error(
      "usage: node cli.js [--allow-unendorsed] GENESIS_FILE RECORD_FILE [EPOCH_FILE]",
    );
  const genesis = parseGenesis(readFileSync(paths[0], "utf8"));
  const epochFile = paths[2] ?? join(dirname(paths[0]), "epochs.json");
  const report = verifyRecord(
    genesis,
    readRecord(paths[1]),
    () =>
      paths.length === 3 || existsSync(epochFile)
        ? parseEpochs(genesis, readFileSync(epochFile, "utf8"))
        : { epochs: [] },
    { allowsUnendorsed: options["allow-unendorsed"] },
  );
  console.log(JSON.stringify({ valid: true, ...report }));
} catch (error) {
  if (error instanceof RuleViolation) {
    console.log(JSON.stringify({ valid: false, error: error.message }));
    process.exitCode = 1;
  } else {
    console.error(error instanceof Error ? error.message : error);
    process.exitCode = 2;
  }
}
