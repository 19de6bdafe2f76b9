<?xml version="1.0" encoding="UTF-8"?>
<!-- This makes Quarkus find backtrail.quarkus.Routes. -->
<beans xmlns="https://jakarta.ee/xml/ns/jakartaee" version="4.0" bean-discovery-mode="annotated"/>
