//! The commands that run nodes, tested as real processes on loopback.

mod alarms;
mod backup;
mod bridge;
mod dead_folders;
mod demo;
mod export;
mod feeds;
mod history;
mod keys;
mod log;
mod node;
mod open_files;
mod releases;
mod routes;
mod support;
mod traffic;
mod up;
mod verify;
mod webhooks;
