/** The types of `crates/homestate-node`, and its loader. */

import { createRequire } from "node:module";

import { parseError } from "./errors.js";

export interface AddonDevice {
  call(operation: string, parametersJson: string, isApprover: boolean): Promise<string>;
  waitForCommit(knownCount?: number): Promise<number | null>;
  subscribeEffects(filterJson: string): Promise<{ receiveEffect(): Promise<string | null> }>;
  importFile(path: string, overwrite: boolean): Promise<number>;
  setBackgroundSync(isEnabled: boolean): Promise<void>;
  notifyNetworkAvailable(): Promise<void>;
  suspend(): Promise<void>;
  resume(): Promise<void>;
  close(): Promise<void>;
}

export interface HandlerLock {
  release(): void;
}

interface Addon {
  acquireHandlerLock(directory: string, requestId: string): HandlerLock | null;
  getUptimeMs(): number;
  isFileLocked(path: string): boolean;
  Device: {
    join(
      directory: string,
      name: string,
      invite: string,
      guardDirectory?: string,
      scopes?: string[],
      prefixes?: string[],
    ): Promise<AddonDevice>;
    open(directory: string, guardDirectory: string | undefined, acceptLoss: boolean): Promise<AddonDevice>;
  };
}

let addon: Addon | undefined;

/** An embedded device and `DaemonClient.connect` need it. */
export function loadAddon(): Addon {
  const platform = `${process.platform}-${process.arch}`;
  try {
    return (addon ??= createRequire(import.meta.url)(`../addon/${platform}.node`) as Addon);
  } catch (cause) {
    throw new Error(
      `this package has no usable addon for ${platform}; run npm pack in sdk/typescript on that platform`,
      { cause },
    );
  }
}

export function convertError(error: unknown): never {
  throw parseError((error as Error).message) ?? error;
}
