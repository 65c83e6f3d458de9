# Isolation on 80 machines
