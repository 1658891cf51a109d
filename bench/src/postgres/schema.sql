CREATE TABLE households (
    id integer PRIMARY KEY,
    head bigint NOT NULL DEFAULT 0,
    spent bigint NOT NULL DEFAULT 0,
    budget_limit bigint NOT NULL
) WITH (fillfactor = 50);

-- One row per uploaded batch. The device compressed it, so PostgreSQL does not try again.
CREATE TABLE log (
    household integer NOT NULL,
    position bigint NOT NULL,
    device integer NOT NULL,
    payload bytea NOT NULL,
    PRIMARY KEY (household, position)
);
ALTER TABLE log ALTER payload SET STORAGE EXTERNAL;

-- The live versions of each item. More than one is a conflict. Free space keeps updates heap-only.
CREATE TABLE versions (
    household integer NOT NULL,
    key bytea NOT NULL,
    live bigint[] NOT NULL,
    PRIMARY KEY (household, key)
) WITH (fillfactor = 85);

CREATE TABLE decisions (
    household integer NOT NULL,
    request_id bigint NOT NULL,
    state text NOT NULL,
    PRIMARY KEY (household, request_id)
);

-- Appends a batch and returns its position. The arrays have one element per distinct key.
CREATE FUNCTION append_batch(
    household_id integer, device_id integer, batch bytea, keys bytea[], new_versions bigint[], replaced_versions bigint[]
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_head bigint;
BEGIN
    PERFORM pg_advisory_xact_lock(household_id);
    UPDATE households SET head = head + 1 WHERE id = household_id RETURNING head INTO new_head;
    INSERT INTO log VALUES (household_id, new_head, device_id, batch);
    MERGE INTO versions
    USING unnest(keys, new_versions, replaced_versions) AS put (key, version, replaced)
    ON versions.household = household_id AND versions.key = put.key
    WHEN MATCHED THEN UPDATE SET live = array_remove(live, put.replaced) || put.version
    WHEN NOT MATCHED THEN INSERT VALUES (household_id, put.key, ARRAY[put.version]);
    RETURN new_head;
END $$;

-- The gate: the duplicate lookup, the declared reads, the debit and the decision record.
CREATE FUNCTION submit_action(
    household_id integer, request bigint, keys bytea[], read_versions bigint[], amount bigint
) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    decision text;
    current_count integer;
BEGIN
    PERFORM pg_advisory_xact_lock(household_id);
    SELECT state INTO decision FROM decisions WHERE household = household_id AND request_id = request;
    IF FOUND THEN
        RETURN decision;
    END IF;
    -- Versions are unique within a household, so one index scan compares all reads.
    SELECT count(*) INTO current_count FROM versions
    WHERE household = household_id AND key = ANY (keys) AND cardinality(live) = 1 AND live[1] = ANY (read_versions);
    IF current_count < cardinality(keys) THEN
        decision := 'stale_read';
    ELSIF amount = 0 THEN
        decision := 'committed';
    ELSE
        UPDATE households SET spent = spent + amount WHERE id = household_id AND spent + amount <= budget_limit;
        decision := CASE WHEN FOUND THEN 'committed' ELSE 'over_budget' END;
    END IF;
    INSERT INTO decisions VALUES (household_id, request, decision);
    RETURN decision;
END $$;
