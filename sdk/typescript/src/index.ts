export * from "./cloud.js";
export { DaemonClient, type DaemonOptions } from "./daemon.js";
export { Device, type JoinOptions, type OpenOptions } from "./device.js";
export type { DeviceClient } from "./device-client.js";
export { EffectFailed, type EffectHandler, type EffectOptions, EffectResult, type EffectWorker } from "./effects.js";
