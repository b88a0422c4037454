SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE FUNCTION public.orders_fairfeed() RETURNS trigger
    LANGUAGE plpgsql
    AS $_$
	DECLARE progress regclass := to_regclass(format('%I.%I', TG_TABLE_SCHEMA, TG_NAME));
	BEGIN
		IF TG_OP <> 'TRUNCATE' THEN
			RAISE 'only its fairfeed sink may change the rows of %', TG_RELID::regclass USING ERRCODE = 'insufficient_privilege',
				HINT = format('To take the table from its sink, run DROP FUNCTION %I.%I CASCADE.', TG_TABLE_SCHEMA, TG_NAME);
		ELSIF progress IS NOT NULL THEN
			EXECUTE format('DELETE FROM %s WHERE kept_table = $1', progress) USING TG_RELID::regclass;
		END IF;
		RETURN NULL;
	END$_$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.orders (
    key text NOT NULL COLLATE pg_catalog."C",
    value text NOT NULL,
    commit_ts bigint NOT NULL
);
CREATE TABLE public.orders_fairfeed (
    part integer NOT NULL,
    watermark bigint,
    watermark_time timestamp with time zone GENERATED ALWAYS AS (to_timestamp(((((watermark >> 18))::numeric / 1000.0))::double precision)) STORED,
    subscription text NOT NULL,
    subscription_id bigint NOT NULL,
    generation bigint NOT NULL,
    division bigint NOT NULL,
    session bigint DEFAULT 0 NOT NULL,
    resume_ts bigint DEFAULT 0 NOT NULL,
    "position" bytea,
    kept_table regclass NOT NULL,
    format integer NOT NULL,
    left_out bytea[] DEFAULT '{}'::bytea[] NOT NULL,
    ahead_ts bigint DEFAULT 0 NOT NULL,
    partial_watermark bigint,
    home text,
    had_rows_at bytea
);
COPY public.orders (key, value, commit_ts) FROM stdin;
shop/a2	shipped	471706186115299704
shop/a3	lost	471706189505755930
\.
COPY public.orders_fairfeed (part, watermark, subscription, subscription_id, generation, division, session, resume_ts, "position", kept_table, format, left_out, ahead_ts, partial_watermark, home, had_rows_at) FROM stdin;
0	471706190348488596	orders	471706182579372593	1	0	1799416284863001	471706190348488596	\\x01efd9027a0a310a066f726465727310b184ffd7e1c8f5c50618012899b4d983f4919903308ee193b1ebc8f5c506408ee193b1ebc8f5c50610949fccd0fec8f5c50620052887017a1f088ee193b1ebc8f5c5061099b4d983f4919903180220e1b9d1c0fbc8f5c506	public.orders	1	{}	0	\N	7728434082164762900/5/16405	\\x3d04d0dd1cccb80757035e762527485b13b05a5987a17602b76d04f6dc0688bc
\.
ALTER TABLE ONLY public.orders_fairfeed
    ADD CONSTRAINT orders_fairfeed_pkey PRIMARY KEY (part);
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (key);
CREATE TRIGGER orders_fairfeed BEFORE INSERT OR DELETE OR UPDATE OF key, value, commit_ts OR TRUNCATE ON public.orders FOR EACH STATEMENT WHEN (((current_setting('fairfeed.sink'::text, true) IS DISTINCT FROM 'on'::text) OR (pg_trigger_depth() > 0))) EXECUTE FUNCTION public.orders_fairfeed();
