// Writes the API's types for the type checker, from the description that the program itself serves.

import { writeFileSync } from "node:fs";
import openapiTS, { astToString } from "openapi-typescript";
import { asTrace, Recording } from "./recording.js";
import { view, writeLines } from "./reqpath.js";

const trace = asTrace(new Recording().record({ service: "web", method: "GET /" }));
const server = await view(writeLines("one.jsonl", [trace]));
const response = await fetch(`${server.url}/api/v1/openapi.json`);
const description = await response.text().finally(server.stop);
const types = await openapiTS(description, { rootTypes: true, rootTypesNoSchemaPrefix: true });
writeFileSync(new URL("../../schema.d.ts", import.meta.url), astToString(types));
