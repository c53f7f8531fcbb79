// Decoding and the canonical encoding. protobuf.js reads the schemas and the wire primitives; its
// own encoder is not used, because it does not promise a canonical form.
import { fileURLToPath } from "node:url";
import protobuf from "protobufjs";
import { checkRule, RuleViolation } from "./rules.js";

/** @import { Excerpts, Genesis, Membership, StoredEpochs, VerifiableRecord } from "./messages.js" */
/** @typedef {"uint32" | "uint64" | "int64" | "fixed64" | "int32" | "bool" | "string" | "bytes"} ScalarType */

const SCHEMA_DIRECTORY = new URL("../../cordon-protocol/src/main/proto/", import.meta.url);
const WIRE_TYPES = {
  uint32: 0,
  uint64: 0,
  int64: 0,
  int32: 0,
  bool: 0,
  fixed64: 1,
  string: 2,
  bytes: 2,
};
const DELIMITED = 2;

const schema = new protobuf.Root();
schema.resolvePath = (_origin, target) => fileURLToPath(new URL(target, SCHEMA_DIRECTORY));
schema
  .loadSync(["cordon/evidence.proto", "cordon/epoch_file.proto"], { keepCase: true })
  .resolveAll();

/** @type {WeakMap<object, Buffer>} The encoding of each decoded message that is present. */
const encodings = new WeakMap();

/** @param {object} message A decoded message. */
export function getEncoding(message) {
  return encodings.get(message) ?? Buffer.alloc(0);
}

/** @param {object} message A decoded submessage. */
export function isPresent(message) {
  return encodings.has(message);
}

/**
 * @param {Buffer} file
 * @returns {VerifiableRecord}
 */
export function decodeRecord(file) {
  const type = schema.lookupType("cordon.VerifiableRecord");
  let json;
  try {
    json = type.toObject(type.decode(file), { longs: String, bytes: String });
  } catch (error) {
    throw new RuleViolation("F1", `the file is malformed: ${error}`);
  }
  const record = convertMessage(type, json);
  checkRule("F2", getEncoding(record).equals(file), "the encoding is not canonical");
  return /** @type {VerifiableRecord} */ (record);
}

/**
 * Decodes part of a block, whose author need not have encoded it canonically.
 *
 * @template {keyof Excerpts} Name
 * @param {Name} name
 * @param {Buffer} bytes
 * @returns {Excerpts[Name]}
 */
export function decodeExcerpt(name, bytes) {
  const type = schema.lookupType(`cordon.${name}`);
  try {
    return /** @type {Excerpts[Name]} */ (convertMessage(type, readKnownFields(type, bytes)));
  } catch (error) {
    throw new RuleViolation("B2", `the block is malformed: ${error}`);
  }
}

/**
 * Returns the JSON form. Unlike protobuf.js's decoder, it skips a field with another wire type.
 *
 * @param {protobuf.Type} type It has no list of scalars and no singular submessage.
 * @param {Uint8Array} bytes
 * @returns {Record<string, unknown>}
 */
function readKnownFields(type, bytes) {
  /** @type {Record<string, unknown>} */
  const json = {};
  const reader = new protobuf.Reader(bytes);
  while (reader.pos < reader.len) {
    const tag = readVarint32(reader);
    const field = type.fieldsById[tag >>> 3];
    if ((tag & 7) === DELIMITED) {
      const length = readVarint32(reader);
      const value = bytes.subarray(reader.pos, reader.skip(length).pos);
      if (field?.resolvedType instanceof protobuf.Type) {
        json[field.name] ??= [];
        /** @type {unknown[]} */ (json[field.name]).push(
          readKnownFields(field.resolvedType, value),
        );
      } else if (field?.type === "bytes") {
        json[field.name] = Buffer.from(value).toString("base64");
      }
    } else if (field && (tag & 7) === WIRE_TYPES[getScalarType(field)]) {
      json[field.name] = String(reader[getScalarType(field)]());
    } else {
      reader.skipType(tag & 7);
    }
  }
  return json;
}

/**
 * Returns the low 32 bits of a varint of any length.
 *
 * @param {protobuf.Reader} reader
 */
function readVarint32(reader) {
  return reader.uint64().low >>> 0;
}

/**
 * @param {string} text
 * @returns {Genesis}
 */
export function parseGenesis(text) {
  const json = JSON.parse(text.replace(/^\uFEFF/, ""));
  const genesis = /** @type {Genesis} */ (
    convertMessage(schema.lookupType("cordon.Genesis"), json)
  );
  if (![1, 2, 3, 4].includes(genesis.format_version))
    throw new Error(`format_version is ${genesis.format_version}, expected 1 to 4`);
  return genesis;
}

/**
 * @param {string} text
 * @returns {StoredEpochs}
 */
export function parseStoredEpochs(text) {
  const json = JSON.parse(text.replace(/^\uFEFF/, ""));
  return /** @type {StoredEpochs} */ (
    convertMessage(schema.lookupType("cordon.StoredEpochs"), json)
  );
}

/**
 * Returns a membership with its canonical encoding.
 *
 * @param {Membership} fields Its domains and hosts are decoded messages.
 */
export function createMembership(fields) {
  return /** @type {Membership} */ (
    convertMessage(schema.lookupType("cordon.Membership"), { ...fields })
  );
}

/**
 * Converts the JSON form to a message that has every field, and records its canonical encoding.
 *
 * @param {protobuf.Type} type
 * @param {Record<string, unknown> | undefined} json Undefined for an absent submessage.
 * @returns {object}
 */
function convertMessage(type, json) {
  if (json !== undefined && isPresent(json)) return json;
  const unread = new Map(
    Object.entries(json ?? {}).map(([name, value]) => [
      name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
      value,
    ]),
  );
  /** @type {Record<string, unknown>} */
  const message = {};
  const writer = new protobuf.Writer();
  const writtenOneofs = new Set();
  for (const field of type.fieldsArray.toSorted((a, b) => a.id - b.id)) {
    const value = unread.get(field.name) ?? undefined;
    unread.delete(field.name);
    if (field.partOf && value !== undefined) {
      checkRule("F2", !writtenOneofs.has(field.partOf), `${type.name} has two kinds`);
      writtenOneofs.add(field.partOf);
    }
    message[field.name] = field.repeated
      ? convertList(field, value ?? [], writer)
      : convertSingular(field, value, writer);
  }
  if (unread.size > 0) throw new Error(`${type.name} has no field ${[...unread.keys()]}`);
  if (json !== undefined) encodings.set(message, Buffer.from(writer.finish()));
  return message;
}

/**
 * @param {protobuf.Field} field
 * @param {unknown} json
 * @param {protobuf.Writer} writer
 */
function convertSingular(field, json, writer) {
  if (field.resolvedType instanceof protobuf.Type) {
    const message = convertMessage(
      field.resolvedType,
      /** @type {Record<string, unknown> | undefined} */ (json),
    );
    if (isPresent(message)) writer.uint32((field.id << 3) | DELIMITED).bytes(getEncoding(message));
    return message;
  }
  const value = convertScalar(field, json);
  if (field.repeated || (Buffer.isBuffer(value) ? value.length > 0 : value)) {
    writer.uint32((field.id << 3) | WIRE_TYPES[getScalarType(field)]);
    writeScalar(field, value, writer);
  }
  return value;
}

/**
 * @param {protobuf.Field} field
 * @param {unknown} json
 * @param {protobuf.Writer} writer
 */
function convertList(field, json, writer) {
  if (!Array.isArray(json)) throw new Error(`${field.name} is not a list`);
  if (
    field.resolvedType instanceof protobuf.Type ||
    WIRE_TYPES[getScalarType(field)] === DELIMITED
  ) {
    return json.map((element) => convertSingular(field, element, writer));
  }
  const values = json.map((element) => convertScalar(field, element));
  if (values.length > 0) {
    writer.uint32((field.id << 3) | DELIMITED).fork();
    for (const value of values) writeScalar(field, value, writer);
    writer.ldelim();
  }
  return values;
}

/**
 * @param {protobuf.Field} field
 * @param {unknown} json
 */
function convertScalar(field, json) {
  const type = getScalarType(field);
  if (type === "string") return String(json ?? "");
  if (type === "bytes") return Buffer.from(String(json ?? ""), "base64");
  if (type === "bool") return json === true;
  const enumValue =
    field.resolvedType instanceof protobuf.Enum && typeof json === "string"
      ? field.resolvedType.values[String(json)]
      : undefined;
  const integer = BigInt(String(enumValue ?? json ?? 0));
  return type.endsWith("32") ? Number(integer) : integer;
}

/**
 * @param {protobuf.Field} field
 * @param {string | Buffer | boolean | number | bigint} value
 * @param {protobuf.Writer} writer
 */
function writeScalar(field, value, writer) {
  const primitive = typeof value === "bigint" ? value.toString() : value;
  writer[getScalarType(field)](/** @type {never} */ (primitive));
}

/** @param {protobuf.Field} field */
function getScalarType(field) {
  return /** @type {ScalarType} */ (
    field.resolvedType instanceof protobuf.Enum ? "int32" : field.type
  );
}
