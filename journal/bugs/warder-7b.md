Status: open
Test: none

# On PostgreSQL, a page of zeros can still hide rows of a statement, or an account's events

These are the remainders of [warder-7](warder-7.md), and each is a wrong answer. A statement lacks a hidden row of costs, a hidden batch that was sealed over six hours before its period, and hidden rows from before schema 13.
An account's list of events skips a hidden row of its index. An acknowledged payment whose row is hidden in its first second is missed until its key is used again.

It takes a disk that returns a page of zeros. The rows would each have to name the one before, as events and entries do. Nothing was tried.
