"""Gets operations into blocks: registrations, departures, credit, evidence and steering."""
