-- A folder's id is a 64-bit hash of its prefix, and is also the key of its advisory lock.
CREATE TABLE folders (id bigint PRIMARY KEY, prefix text COLLATE "C" NOT NULL);

-- A move updates only this narrow row. The free space keeps the new row version on its page.
CREATE TABLE objects (
    folder_id bigint NOT NULL,
    checksum  bigint NOT NULL,
    body_id   bigint GENERATED ALWAYS AS IDENTITY (CACHE 256),
    size      integer NOT NULL,
    name      text COLLATE "C" NOT NULL,
    PRIMARY KEY (folder_id, name) WITH (fillfactor = 80)
) WITH (fillfactor = 80);

CREATE TABLE bodies (id bigint PRIMARY KEY, body bytea STORAGE MAIN COMPRESSION lz4 NOT NULL);

-- The free space makes each rewrite a heap-only update, which does not touch the index.
CREATE TABLE manifests (
    folder_id bigint PRIMARY KEY,
    checksum  bigint NOT NULL,
    body      bytea STORAGE MAIN COMPRESSION lz4 NOT NULL
) WITH (fillfactor = 50);
