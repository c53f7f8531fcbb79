# The index ignored libpq's destination and verification

**Found by** a model that compared `index` with `psql`. It sent patient data in plaintext with `sslrootcert=system`, and to an untrusted server with `sslmode=require` and a root certificate. With `PGPORT` or `PGOPTIONS` it wrote to another server or schema.

**Cause.** The JDBC driver has libpq's option names, and other rules. The earlier list of variables covered only TLS.

**Fix.** The variables were taken from libpq 18, and the driver's rules from the source of 42.7.15. `PostgresOptions` applies or refuses each setting that selects a destination or demands protection. `PostgresServers` has libpq's rules for lists of hosts and ports, and `PostgresTls` those for certificates and their default files. Reading the driver found three more faults:

- It ignores the port of a `service`, because its URL parser fills in 5432 first. `service` is now refused.
- It looks for `postgresql.pk8` and not `postgresql.key`, and reads every PEM key as RSA. The algorithm now comes from the certificate.
- `PGSSLMODE=disable` took precedence over `ssl=true` in the URL.

| option | verdict |
|---|---|
| Call libpq | Every machine would need it, and the index a second database layer |
| Refuse every `PG*` variable | Breaks working installations, and misses the default files |
| Trust the JDK's store for `sslrootcert=system` | A JDK from an archive has its own store, without the organization's authority |
| Translate, and refuse the rest by name | Chosen |

**Test.** `PostgresOptionsTest` checks what the driver's own parser gets. Against PostgreSQL 18 with TLS, `search` and `psql` agreed in six cases of trusted, untrusted and misnamed servers and of an EC client key.

**What remains.** `require` with a missing `sslrootcert` file fails, where libpq connects without verification. `gssencmode` defaults to the driver's `allow`. No connection pooler was tested.
