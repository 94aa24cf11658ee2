# Crowds
