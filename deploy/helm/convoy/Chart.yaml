apiVersion: v2
name: convoy
description: A cluster that alerts on vehicles that travel together, and on unusual routes
version: 0.7.0
appVersion: "0.7.0"
