# Formats that grow

Processes state the formats at which they work in every call, and refuse those that state none.
