CREATE OR REPLACE FUNCTION public.orders_fairfeed()
 RETURNS trigger
 LANGUAGE plpgsql
AS $function$
	DECLARE progress regclass := to_regclass(format('%I.%I', TG_TABLE_SCHEMA, TG_NAME));
	BEGIN
		IF TG_OP <> 'TRUNCATE' THEN
			RAISE 'only its fairfeed sink may change the rows of %', TG_RELID::regclass USING ERRCODE = 'insufficient_privilege',
				HINT = format('To take the table from its sink, run DROP FUNCTION %I.%I CASCADE.', TG_TABLE_SCHEMA, TG_NAME);
		ELSIF progress IS NOT NULL THEN
			EXECUTE format('DELETE FROM %s WHERE kept_table = $1', progress) USING TG_RELID::regclass;
		END IF;
		RETURN NULL;
	END$function$
;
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
    format integer NOT NULL
);
COPY public.orders (key, value, commit_ts) FROM stdin;
shop/a2	shipped	471686851627129828
shop/a3	lost	471686851680086480
\.
COPY public.orders_fairfeed (part, watermark, subscription, subscription_id, generation, division, session, resume_ts, "position", kept_table, format) FROM stdin;
0	471686870650411689	orders	471686849367020252	1	0	1799342534511001	471686870650411689	\\x01dbc67f370a270a066f726465727310dca5faed8b96f1c5061801289993e5a4e18f990340dca5faed8b96f1c50610a9b5d592db96f1c50620032851	public.orders	1
\.
ALTER TABLE ONLY public.orders_fairfeed
    ADD CONSTRAINT orders_fairfeed_pkey PRIMARY KEY (part);
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (key);
CREATE TRIGGER orders_fairfeed BEFORE INSERT OR DELETE OR UPDATE OF key, value, commit_ts OR TRUNCATE ON public.orders FOR EACH STATEMENT WHEN ((current_setting('fairfeed.sink'::text, true) IS DISTINCT FROM 'on'::text)) EXECUTE FUNCTION public.orders_fairfeed();
