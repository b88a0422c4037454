// Package replicas holds the writers of MySQL, MariaDB and PostgreSQL replicas to the same rules, on real servers and with no cluster.
package replicas
