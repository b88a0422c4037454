// Package tables tests subscriptions to TiDB's tables on the real programs.
package tables
