/** Names for the types that are generated from the OpenAPI documents. */

import type * as cloud from "./generated/cloud.js";
import type * as device from "./generated/device.js";

type Json<Body> = Body extends { content: { "application/json": infer Document } } ? Document : never;

type ReadSignature<Get> = Get extends { parameters: { query?: infer Query }; responses: { 200: infer Response } }
  ? {
      parameters: [NonNullable<Query>] extends [never] ? Record<string, never> : NonNullable<Query>;
      result: Json<Response>;
    }
  : never;

type WriteSignature<Post> = Post extends { requestBody?: infer Body; responses: { 200: infer Response } }
  ? { parameters: Json<Body>; result: Json<Response> }
  : never;

type PathSignature<Path> = Path extends { get: infer Get }
  ? ReadSignature<Get>
  : Path extends { post: infer Post }
    ? WriteSignature<Post>
    : never;

type StreamName = "changes/stream" | "effect/stream" | "import" | "export";

type OperationsUnder<Paths, Base extends string> = {
  [Path in keyof Paths as Path extends `${Base}${infer Name}` ? Exclude<Name, StreamName> : never]: PathSignature<
    Paths[Path]
  >;
};

/** The parameters and the result of each operation of a device, by name. */
export type DeviceOperations = OperationsUnder<device.paths, "/v1/">;
/** The same for one household in the cloud. */
export type CloudOperations = OperationsUnder<cloud.paths, "/v1/households/{household}/">;

export type ParametersOf<Operations, Name extends keyof Operations> = Operations[Name] extends {
  parameters: infer Parameters;
}
  ? Parameters
  : never;
export type ResultOf<Operations, Name extends keyof Operations> = Operations[Name] extends { result: infer Result }
  ? Result
  : never;
/** Parameters without a required field may be omitted. */
export type ArgumentsOf<Operations, Name extends keyof Operations> =
  Record<string, never> extends ParametersOf<Operations, Name>
    ? [parameters?: ParametersOf<Operations, Name>]
    : [parameters: ParametersOf<Operations, Name>];
/** The parameters of a device's operation, except those that a method takes by position. */
export type OptionsOf<Name extends keyof DeviceOperations, Positional extends string = never> = Omit<
  ParametersOf<DeviceOperations, Name>,
  Positional
>;

export type Schemas = device.components["schemas"];
export type Action = Schemas["Action"];
export type ActionGroup = Schemas["ActionGroup"];
export type ActionStatus = Schemas["ActionStatus"];
export type ChangePage = Schemas["ChangePage"];
export type GroupStatus = Schemas["GroupStatus"];
export type Item = Schemas["Item"];
export type PendingApproval = Schemas["PendingApproval"];
export type Policy = Schemas["Policy"];
export type SearchHits = Schemas["SearchHits"];
export type EventPage = cloud.components["schemas"]["EventPage"];
export type FeedEvent = cloud.components["schemas"]["FeedEvent"];
export type ListEvents = cloud.components["schemas"]["ListEvents"];

/** The items under a prefix in key order, and the read of the whole prefix. */
export interface ItemList {
  items: Item[];
  token: string;
}

/** What an executor is told about a committed action. */
export interface Effect {
  request_id: string;
  device: string;
  kind: string;
  spend: { budget: string; amount: number } | null;
  idempotency_key: string | null;
  payload: unknown;
}
