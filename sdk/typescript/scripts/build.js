// Builds the addon for this platform, and generates the types of both HTTP APIs from its OpenAPI documents.
// HOMESTATE_ADDON names a library that is already built.

import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { resolve } from "node:path";
import process from "node:process";

import generateTypes, { astToString } from "openapi-typescript";

function buildLibrary() {
  const command = [
    "build",
    "--release",
    "--locked",
    "-p",
    "homestate-node",
    "--message-format=json-render-diagnostics",
  ];
  const output = execFileSync("cargo", command, {
    encoding: "utf8",
    maxBuffer: 1 << 28,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const messages = output
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  return messages.findLast((message) => message.target?.name === "homestate_node").filenames[0];
}

const addonPath = resolve(`addon/${process.platform}-${process.arch}.node`);
rmSync("dist", { recursive: true, force: true });
mkdirSync("addon", { recursive: true });
mkdirSync("src/generated", { recursive: true });
copyFileSync(process.env.HOMESTATE_ADDON ?? buildLibrary(), addonPath);

const addon = createRequire(import.meta.url)(addonPath);
for (const name of ["device", "cloud"]) {
  const document = JSON.parse(addon.buildOpenapiDocument(name === "cloud"));
  const types = astToString(await generateTypes(document, { defaultNonNullable: false, emptyObjectsUnknown: true }));
  const readPaths = Object.keys(document.paths).filter((path) => document.paths[path].get);
  writeFileSync(
    `src/generated/${name}.ts`,
    `${types}\nexport const readPaths: string[] = ${JSON.stringify(readPaths)};\n`,
  );
}
