// Package version1 holds all that this program knows of the contracts of version 1 (commit 9d57691), which a bridge can take over.
package version1
