// The reads that depend on what the page shows. A view asks for one while it renders, and gets its latest result.

import { callOperation } from "./api.js";

/** By operation and parameters: `{ response, error, isFetching, isUsed }`. */
const queries = new Map();
let onResult = () => {};

async function fetchQuery(id, query) {
  if (query.isFetching) return;
  query.isFetching = true;
  const result = await callOperation(...JSON.parse(id)).then((response) => ({ response }), (error) => ({ error: error.message }));
  Object.assign(query, { response: undefined, error: undefined, isFetching: false }, result);
  onResult();
}

/** Returns `{ response }` or `{ error }`, and neither until the first answer. */
export function readQuery(name, parameters) {
  const id = JSON.stringify([name, parameters]);
  if (!queries.has(id)) fetchQuery(id, queries.set(id, {}).get(id));
  return Object.assign(queries.get(id), { isUsed: true });
}

/** Calls `render`, now and after each result, and drops the queries that it no longer reads. */
export function renderWithQueries(render) {
  onResult = () => renderWithQueries(render);
  queries.forEach((query) => (query.isUsed = false));
  render();
  queries.forEach((query, id) => query.isUsed || queries.delete(id));
}

export const refreshQueries = () => Promise.all(Array.from(queries, ([id, query]) => fetchQuery(id, query)));
